# Thumbnails

## Problem

Any node must serve a picture that is at most 10 s old. Most nodes do not carry the channel, an
on-demand channel may run no encoder, OBS sends a keyframe every 8.33 s, and the decoder reads a
broadcaster's bytes.

## Where the picture comes from

| Option | Result |
| --- | --- |
| The transcoder emits a JPEG into its log | Not built. It costs every channel always, needs a new record, and gives nothing while an on-demand channel is idle |
| The host sends playlist and segment requests to the core, as a viewer | Not built. Those subscribe for 10 s and count as audience, so they start on-demand encoders. The JPEG would also bypass `AccessController` |
| A reader in the core, with one barrier and one fetch | Chosen. No peer message is new. The unit test sees one segment at the node and no subscription. The response carries the segments' policy version, so P31 holds as it does for them |

Each node makes its own picture. One picture for the fleet would save decodes only where many nodes
are asked, which a cache in front also does, and would need a new message.

Transcoded renditions are padded, so the thumbnail takes its shape from the source's segment of the
same number, and is cropped to it. The keyframe alone is not enough: with an 8.33 s GOP it is up to
10.3 s old when it is read. Without a transcoded rendition, the decoder therefore runs from the
keyframe to the newest segment, and skips non-reference frames. The read stops at the live window,
so a GOP of 19 s gave `no_picture` at one of three requests. Open GOPs and intra refresh worked.

## Knowing the age

| Option | Result |
| --- | --- |
| Dates alone | A publisher that is 100 ppm slow is 8.6 s behind after a day, and would have no thumbnail |
| Barriers alone: a segment that one barrier lacks was saved after it began | Needs no clock, but every picture waits up to 2.5 s, which is too late for a poster |
| The date if it is plausible, and otherwise barriers every 500 ms | Chosen |

The first version trusted a date up to 1 s ahead. With ffmpeg as the publisher, 5 of 19 requests took
0.52 s instead of 0.02 s, which is one poll. Dates that lead by a little over 1 s would explain that;
their lead was not measured. Such dates also made a picture seem up to 2 s younger than it was. A
date now never makes a segment's end younger than 2 s, and may lead by 3 s. A picture therefore lasts
4 s instead of 4 to 6 s.

Barriers now wait for a second segment, because [a timeout saves the first one late](testing-http2-and-thumbnails.md).

The budget is 8 s in the core, 1 s in a viewer thread's cache, and 1 s for transit. `max-age` is the
rest of the 8 s.

## The decoder's process

CPU time of `vmesh-media thumbnail` and its children, from `wait4`, on a saturated AMD EPYC host. Each
cell has three runs, of 50, 20 and 2 pictures. The input is `testsrc2` with noise. The limit is the
same decode, scaling and JPEG in one warm ffmpeg process, over 100 repetitions.

| Input | Thumbnail, ms | Limit, ms |
| --- | --- | --- |
| 360p keyframe, 10 KB | 11.9, 12.6, 12.7 | 3.3, 3.2, 3.3 |
| 1080p keyframe, 283 KB | 45.0, 48.1, 45.2 | 31.1, 31.3, 33.0 |
| 121 frames of 1080p at 6 Mbit/s | 445, 478, 463 | Not measured |

| Option | CPU time of a 360p picture | Isolation |
| --- | --- | --- |
| One confined process for all channels | About the limit; not built | One broadcaster's exploit sees the pictures of signed channels |
| A new program for each picture | 37 to 51 ms more, to load the libraries | Each picture |
| A server that reads no input, and forks a confined child for each picture | 12 ms | Each picture. Chosen |

The fork, the seccomp filter and the exit take 2.5 to 3.3 ms. A wrong guess was that the conversion
from BT.709 explains the rest: without it a picture took 12.2 to 13.0 ms. What remains is probably the
codecs' tables and page faults in a new process. At 12 ms every 4 s, one core serves 330 channels, so
the work stopped there.

## Tests

The simulator has no H.264 channel, and a thumbnail changes nothing until it is requested. The reader
instead runs in the delivery tests' network, with random losses of nodes, cabinets and packets, GOP
lengths and wrong dates. Each request must get one answer within 6 s, and no picture may be too old.
