# HTTP/2

## Problem

Apple's players use low-latency parts only over HTTP/2. The server had one state machine per connection, which held the request's state and the socket's together,
and the coalescer and the egress scheduler knew a waiter by its connection. A second copy of that logic would have drifted.

## Structure

The request's half moved into `Exchange`. An HTTP/1.1 connection has one, and each stream has one with its own waiter id, so the coalescer and the scheduler did not change.
`compose_header` still writes HTTP/1.1 text, which the session splits into fields. A list of fields that both protocols format would have cost HTTP/1.1 its single append of prerendered lines.

nghttp2 pulls data, while the scheduler pushes grants. Before each write, the session therefore computes what each stream may send: the least of its grant, its windows and the socket's capacity, with playlists first.
A closed window is treated as a full socket: the stream leaves the scheduler, and its segment is held within the budget or released.

What was counted per connection needed three changes:

| Count | Under multiplexing | Now |
| --- | --- | --- |
| A connection's first two segments are urgent | They were counted when complete, so 100 concurrent ones would all be urgent | Counted when they start |
| One refused token per connection | 100 tokens can arrive in one read | Streams after the refusal get `REFUSED_STREAM` unverified |
| One body outside the budget per connection, such as a rewind playlist | 100 | 4 MiB |

Connections, starts and deflection stay per connection, since a player has one. A client with many streams gets as many turns as that many connections would.

## Frames and records

`NGHTTP2_DATA_FLAG_NO_COPY` avoids nghttp2's copy. But `SSL_write` takes one buffer, a frame has a header of 9 bytes, and clients accept frames of at most one record's size.
So "no copy" and "one frame per record" exclude each other. A temporary patch drew one of three layouts for each write, and added up the thread's CPU time.
CPU seconds per GB for framing and encryption, in three intervals of one run, on a saturated guest with AVX-512:

| Layout | Copied | Records per 32 KiB | s/GB |
| --- | --- | --- | --- |
| The header in a record of its own | Nothing | 4 | 0.415, 0.384, 0.378 |
| Each frame fills one record | Everything | 2 | 0.374, 0.339, 0.355 |
| One record has a frame and the next header, and the next has only that body (chosen) | Half | 2 | 0.360, 0.325, 0.334 |

The sends took 0.46 to 0.58 s/GB with each. The layout without a copy was expected to win, and lost: OpenSSL's work per record costs more than copying 16 KiB.
Letting the cipher provider insert the header into OpenSSL's buffer would save the other half, about 2% of the total by these figures. It was not built, since it would work only with that provider and TLS 1.3.

## Limits

Debian's 1.52 has the backported limits on resets and `CONTINUATION` frames, besides those on acknowledgements and settings. It bounds neither a header's total size nor frames that need no answer, so the session counts those.

Resets needed more than a rate. A core request cannot be recalled, and a thread has 65,536 of them: with nghttp2's default burst of 1,000 resets, 66 connections could take them all. A reset stream therefore keeps
counting against its connection until its response arrives. That also covers streams that the client makes the server reset.

## Wrong guesses

- curl failed half of its `POST` requests with "partial file". The `GOAWAY` that followed each error was blamed, and removed for errors that leave the framing intact. The failures continued: curl 7.88 discards
  a response whose `RST_STREAM(NO_ERROR)` precedes the end of its upload. An error now waits for the first `DATA` frame.
- The first benchmark gave 700 KB per response instead of 375. h2load counts the bytes of its warm-up, but not the requests.

## Costs that remain

- An idle connection takes 37 KiB, against 14 KiB over HTTP/1.1, measured with 1,500. nghttp2 allocates a frame buffer of 16 KiB per session, and has no option for it.
- Playlists alone were slower than nginx's in one run on that guest: 24,000 against 31,000 per CPU second. The node was 8% busy, since reloads wait for their barrier, and nginx 68%.
  Its profile was flat: 37% kernel, 21% nghttp2, 19% vmesh and 14% TLS.
- A playlist follows what the socket already holds, up to 254 KiB of a segment. A smaller `TCP_NOTSENT_LOWAT` would shorten that on slow links, and cost more sends. It was not tried.
- No Apple device was available.
