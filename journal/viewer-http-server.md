# Viewer HTTP server

## Problem

One channel can reach 900,000 requests per second, and a node's core thread also renews leases. Prototypes had shown that
Beast's stream layer serves half of nginx's playlist rate, and that over 90% of nginx's CPU on segments is kernel time. So the
server must add almost nothing to the system calls, and the core thread must not see viewers at all.

## Parser

Nanoseconds per request, GCC 12 `-O2`, AMD EPYC guest, three runs of 500,000 parses:

| Parser | 82-byte request | 455-byte browser request |
| --- | --- | --- |
| picohttpparser (inside libh2o 2.2.5) | 61-62 | 286-303 |
| Beast 1.81 `basic_parser` | 117-118 | 617-626 |
| http-parser 2.9.4 | 435-451 | 1,242-1,266 |

The expectation was that Beast's parser shares the cost of its stream layer. It does not: with callbacks that store only views, it
is 2 to 4 times faster than http-parser. picohttpparser is twice as fast again, but Debian ships its symbols in a whole web server
library without the header, and it leaves `Connection`, `Content-Length` and `Transfer-Encoding` to the caller. It would save
0.06 to 0.3 µs of about 15 µs per request. Beast won: no new dependency, and its body detection closes off request smuggling.

A connection keeps no parser. An incomplete header is parsed again from its start, which is quadratic but bounded by 16 KiB.

## Event loop

Each thread calls edge-triggered epoll directly. Asio was not built for this server; the reason is structural. Its
`async_read_some` needs a buffer per waiting connection, and its `async_wait` re-arms the descriptor with one more system call per
request. With epoll, one buffer per thread serves all reads, a short read proves that the socket is empty, and a request costs one
`recv` and one `sendmsg`.

- Timeouts are a scan of all connections once a second, not a timer per request.
- A run queue gives each connection a bounded turn. Otherwise a new segment for 10,000 waiters, or one client that pipelines
  without pause, would keep the loop from sending core requests.
- `SO_REUSEPORT` would let a second node started on the same address silently take half of the viewers. The first socket therefore
  binds without the option and sets it before `listen`.
- The connection limit stays below `RLIMIT_NOFILE`, so that viewers cannot take the descriptors of the write-ahead log.
- Closing a socket with unread input sends a reset, which can destroy the error that explains the close. All three servers send a
  FIN and discard input for a moment.

## Coalescing and the read barrier

The rule that matters is which response a *late* waiter may use, one that arrived after the core request left. A 200 for a
segment is immutable, and a playlist that lists the requested `_HLS_msn` meets its floor. A plain playlist, a 404 or a 400 may
have been computed before the viewer learned of a newer segment elsewhere, so late waiters share the next request.

A request counts as issued when the loop hands it over at the end of an iteration, not when its first waiter arrives. All requests
read in one iteration therefore share one barrier, and the batch grows with the load.

Late waiters do share a 503. A blocking reload that joins just before the core's timeout is thus refused early; the alternative
holds it for up to twice that timeout.

## Measurements

One pinned server core, loopback, wrk with 4 unpinned threads and 256 connections, three interleaved 2 s runs, on a machine that was
also compiling. The core was a stub on the same CPU that answers at once, and wrk checked status codes but not bodies.

| Request | This server, kreq/s (user µs) | nginx 1.22, kreq/s (user µs) |
| --- | --- | --- |
| 600 B blocking reload, cached | 56, 71, 79 (1.0-1.3) | |
| 600 B plain playlist, through the barrier | 57, 58, 63 (1.4-2.0) | 46, 47, 55 (4.0-4.3) |
| 750 KB segment | 3.4, 3.7, 4.2 (2.7-4.7) | 2.8, 2.9, 3.0 (6.5-8.2) |

The segment row is no evidence of parity. It ran under BBR, because the network namespace refused a change to CUBIC. Earlier runs
under CUBIC on a quiet machine gave nginx 9.4 kreq/s with `sendfile`, and a copying `send` like this server's about a quarter of
that. [https-delivery.md](https-delivery.md) continues with `sendfile`.

10,000 idle connections cost 291 bytes each of resident memory, not counting the kernel's sockets. A thread wakes once a second
with connections, and never without.
