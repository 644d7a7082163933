# Security of the public ports

## Problem

Stream keys crossed the network in clear text, and a leaked one could only be revoked by deleting the channel. Joins named
nodes by IP address, which public certificates rarely cover. libavcodec decoded a stranger's video with access to the node's
credentials.

## TLS for broadcasters

| Option | Verdict |
| --- | --- |
| `asio::ssl::stream` in the ingest server | Not built. The server's pause, freeze and close logic is written for a non-blocking socket, and would exist twice |
| The viewer server's TLS session | Not built. It is tied to that server's sockets and per-thread buffers |
| A translator around the native or RTMP translator, on memory BIOs | Chosen: 80 lines, and the server does not know about TLS |

The viewers' context could not be shared. Its accelerated AES-GCM has only the TLS 1.3 record format, and Debian's OBS links
mbedTLS 2.28, which stops at TLS 1.2. So one certificate feeds two contexts. The ingest one sends no tickets: a client that closes
with an unread ticket would send a reset.

Handshakes run on the core thread. With 1,024 pending connections, one turn of the event loop could hold 1,024 signatures,
which approaches the 700 ms lease. That is an estimate; no such flood was measured. A rate limit would let a flood keep
broadcasters out, and so would a plain cap. Instead the newest connection displaces the oldest one that has not opened, at 64 for
TLS, and unopened connections are read 4 KiB at a time.

The ticket key is replaced by rebuilding the context from the certificate in memory, since the files may be invalid at that
moment. Keeping the previous key would save each viewer at most one full handshake an hour, and needs a ticket callback.

## Why SRT has no passphrase

The stream id is in the clear part of the handshake. A node-wide passphrase would hide the video but still show the key, with
which a listener can replace the broadcast. Using the key as the passphrase needs the key, or an equivalent, on every roadside
node, and only its hash is stored. So the limit is stated, and RTMPS is the encrypted path.

## Key rotation

A rotation usually follows a leak, so it disconnects the current publisher; there is no overlap of two keys.

The controller identified a channel by its key hash while a request was in progress. With rotation, a concurrent deletion would
have answered "deleted" without deleting, and a recovery would have restored the old key. Reading every use of the hash found
both. The record now keeps the first hash as its identity.

Nodes learn of the change with their next report, so for a second the new key would be refused, without a retry. Pushing to every
node would make one controller dial 2,400 of them. The reply waits 2 s instead.

The test that searches every file of a cluster for the key found one leak, after a case was added for a user who puts the key
where the channel name belongs: the refusal quoted the name. Fixing the node's message was not enough, since the SRT gateway
appended the name again. `publish` also passed `VMESH_STREAM_KEY` on to its demultiplexer; workers now get an allowlist.

## Confinement of the decoder

Namespaces need root or unprivileged user namespaces, and a separate user needs root. A seccomp allowlist needs neither.
It answers `EPERM` and does not kill, because a library may probe a file, such as the CPU list, and has a fallback. `clone3` gets
`ENOSYS`, so that glibc falls back to `clone`, whose flags a filter can check for `CLONE_THREAD`.

Sanitizers get three concessions: reports go to standard error, since a file cannot be opened later; the process ends with
`_Exit`, since the leak check reads `/proc`; and there is no memory limit, which would count shadow memory. The filter is the
same in every build.

## Confinement of the SRT gateway

The gateway does not parse MPEG-TS; each session's demultiplexer does, under the filter above. But it runs libsrt on every
datagram before any key is checked, as the user who owns the node's private key.

| Option | Result |
| --- | --- |
| The decoder's seccomp filter | Not usable. The gateway connects to its node and starts demultiplexers, whose loader opens libraries, and a filter cannot read a path |
| That filter, with a separate unconfined process that starts children and passes sockets | Not built: a new protocol and process |
| Landlock | Chosen: 70 lines, inherited by the children, and no privilege |

The readable paths come from `dl_iterate_phdr`, since a child is the same program. Rules bind to inodes, so a rule for each
library would break new sessions after a library upgrade; the rules name their directories. The program's own directory is not
listed, because credentials may be beside it. A kernel without Landlock only warns: refusing would stop SRT where it worked.
For the same inode reason, a gateway whose program an upgrade has replaced starts its children from `/proc/self/exe`.
