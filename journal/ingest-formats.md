# Containers, audio and the SRT socket

## Carry, convert or refuse

RTMP is parsed in the node, which does not link the FFmpeg libraries. Converting audio would therefore work for SRT and files only, or
need a process per RTMP publisher, and would make one clip sound different by protocol. So everything that can be repacked without
decoding is carried (ADTS, LATM), and the rest is refused by one parser for all inputs.

The first plan for a program config element was to move it from the first ADTS frame into the AudioSpecificConfig, after which ffmpeg
decodes the output. Chromium's MP4 parser rejects `channel_configuration` 0, however, so the output would have passed an ffmpeg-based test and
played nowhere. Mapping it to a standard layout does not work either: ffmpeg's `5.1(side)` has other elements than layout 6.

An edit list that starts between keyframes has three treatments without an encoder: show the hidden pictures (0.2.0), drop visible ones up
to the next keyframe, or refuse. The first two are wrong pictures, and the first publishes what someone cut out on purpose.

## Loss in SRT

libavformat flags a packet when the MPEG-TS continuity counter skips. That was the first idea, and has three faults: the counter has 4
bits, so one long loss in 16 is missed; a lost whole PES packet with a length is not flagged; and concatenated files, which are intact,
are. The gateway knows every loss exactly from SRT's sequence numbers. It marks the position in the pipe, and the demultiplexer opens a
new libavformat context there, which also discards the half packets in its parsers. Video then waits for a keyframe.

## A changed program map table

The first version only selected streams again for each packet. It lost the last two pictures of a removed PID, which libavformat keeps until
the end of the input, and turned AAC that became AC-3 on the same PID into silence without a cause, since libavformat never updates a PID's codec.
`merge_pmt_versions` does not address the codec. Opening a new context at every new table version would cut a picture whenever a
muxer only adds a descriptor. So the input ends only at a table that changes a PID's type or removes its video.

## The spinning gateway

libsrt 1.5.1 on Linux reads with `SO_RCVTIMEO` and a blocking socket. The node had waited on the same open file with Asio, which sets
`O_NONBLOCK`, so each read returned at once. The gateway now clears the flag, and raises the timeout from 100 us to 10 ms, or to 5 s
without a publisher. Reading this also showed that the socket stayed in the node's epoll set, so that every media datagram woke the
protocol thread. The node now watches a duplicate, and closes it while a gateway runs.

CPU time of the gateway in 5 s, old and new alternately, three runs each, on loopback on a shared machine:

| | With a 6 Mbit/s publisher | After it has left |
| --- | --- | --- |
| 0.2.0 | 5.03, 5.04, 5.04 s | 5.00, 5.00, 5.00 s |
| Now (clang -O1) | 0.08, 0.10, 0.09 s | 0, 0, 0 s |

The documented 2 s of silence was never in effect: `checkExpTimer` also needs 16 expiries, 300 ms apart.

That version has no `IP_PKTINFO`, so a wildcard socket answers from the route's address, which a caller ignores. Binding each address of
`getifaddrs` misses addresses that are added later or belong to a local prefix. The node instead reads the first datagram's destination,
and binds that address beside the wildcard. It costs the caller one handshake retry, 250 ms.
