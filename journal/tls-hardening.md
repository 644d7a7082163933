# Groups, key updates, TLS 1.2 and the record copy

## Removing the redirection of ciphertext

The provider encrypted into the send batch, left plaintext in OpenSSL's buffer, and compared pointers to keep it off the wire
([https-without-avx512.md](https-without-avx512.md)). That depended on OpenSSL's internals. Records are now copied from its buffer.

`tools/delivery_benchmark.py https --runs 3 --seconds 2`, three times per commit, alternately, on an otherwise idle 32-vCPU EPYC guest without AVX-512, over loopback:

| MTU | Version | Viewers per core, median of 9 (range) | Ratio to nginx | To nginx with Nagle's algorithm |
| --- | --- | --- | --- | --- |
| 1,500 | 0.2.0 | 4,593 (4,219-5,051) | 2.17, 2.20, 2.17 | 2.21, 2.31, 2.33 |
| 1,500 | Now | 4,345 (3,842-4,818) | 2.11, 2.21, 2.03 | 2.58, 2.06, 3.00 |
| 65,536 | 0.2.0 | 4,817 (3,791-5,086) | 2.02, 1.95, 1.99 | 1.42, 1.42, 1.40 |
| 65,536 | Now | 4,468 (4,030-4,856) | 2.00, 1.94, 1.98 | 1.44, 1.41, 1.40 |

The medians fell by 5 and 7%, with overlapping ranges; the ratios to nginx in the same run fell by 0 to 3%. The other changes of this page were in the same build, and were not timed separately.

## TLS 1.2 for viewers

The accelerated AES-128-GCM lacks TLS 1.2's record format, which puts the explicit nonce inside the cipher. Offering only AES-256 and ChaCha20 would avoid it, but excludes
clients that have only AES-128-GCM. Implementing the format means generating nonces in our own code. Instead the server name callback, which OpenSSL runs after choosing the version,
moves such a session to a context with OpenSSL's cipher. Tickets keep working, since they use the first context's key.

## Key updates

The counters of the session's BIOs give the bytes of both directions, so one small class serves viewers, ingest, the admin API and etcd. It updates every 4 GiB.

**Wrong guess:** that one limit suits all. Mbed TLS, which encoders may use, ends the connection on a KeyUpdate (its issue 10881). At 4 GiB that is every 95 minutes of a
6 Mbit/s broadcast. Ingest therefore waits for 256 GiB, four days, which is still below the cipher's limit.

TLS 1.2 has no key update. A viewer's connection closes after its next response. Closing a broadcast loses frames, so ingest prefers ChaCha20 instead. A TLS 1.2
encoder that offers only AES-GCM is closed after the same 256 GiB. Refusing it at once would break encoders that 0.2.0 accepted.

## A full admin port

Reserving connections for `/healthz` cannot work, since the path is unknown at the accept. A new connection now replaces the one that has waited longest for its client. Sparing
authenticated connections was rejected: if they fill the port, new ones evict each other.
