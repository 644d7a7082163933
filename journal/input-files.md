# Files that users write

Each kind of file that a user supplies was saved again in the ways that editors and people do (line ends, quotes, no-break
spaces, empty files, odd paths), and given to the program. The parsers are toml++, Python's `json` and OpenSSL, with no fallback
around them: a clear rejection is the goal wherever the format forbids a form.

| File | Same result | Rejected |
| --- | --- | --- |
| `node.toml`, `controller.toml` | 39 of 50 | Bare CR, a no-break space, a Markdown fence, quoted numbers, empty values |
| A scenario | 36 of 49 | Invalid JSON and wrong values, each with its key or position |
| A stream key | 9 of 10 | The empty file |
| `ca.pem`, `identity.pem`, the HTTPS certificate and key | 36 of 44 | Bare CR and the empty file |
| `--https-ca-file` | 11 of 11 | **Nothing, not even the empty file** |

## The result that was too good

An empty authority file cannot verify anything, so `vmesh publish` was not using TLS. `ss` showed it connected to port 7000.
`--tls` was bound to a `std::optional<bool>`. CLI11 2.1 picks its counting overload for any type that an integer converts to, and
starts the count with `flag = 0`. The optional thus always held `false`, the documented default "TLS if the cluster offers it"
never applied, and the stream key went out unencrypted.

Every test of TLS passed `--tls`, and a run on separate hosts passed too, because plain ingest also works. The regression test
therefore expects a failure: with no flag and an untrusted authority, `publish` must refuse the node. `--https-ca-file` now implies
TLS, so that it cannot be silently ignored.

## Messages

- `slot is '0', expected an integer` did not say what was wrong. It now ends with "without quotes".
- A syntax error such as `retention = 60s` gave a position but no key. It now quotes the line.
- toml++ quotes a bare CR in its message, which overwrote the file name on a terminal. Control characters become spaces.
