# Pacing publishers

## Problem

Nothing limited a publisher. At 20 times real time it filled its replicas' disks, and dated the next session 593 s ahead. But after an outage, a
publisher must send its backlog at once, and both look the same on one connection.

## Options

| Option | Result |
| --- | --- |
| A fixed catch-up speed, such as 1.25 | Dates run ahead without bound, and 4 s of backlog take 16 s |
| A token bucket per connection | Each reconnection or new session gets a new burst, and a resumed session does not know its backlog |
| The dates of H.264 segments as the state | Synthetic channels have none, and a channel that 0.2.0 left 593 s ahead would block for that long |
| **The publisher's schedule in the frame log, as a wall-clock time** | Chosen. The outage itself is the credit |

Only the wall clock is comparable between nodes. It may be wrong, so a stored lead that no pacer permits is ignored, and so is a step
backwards. A wrong clock changes the burst, and never slows a publisher below real time. The refill is 0.2% fast, or a sender's
quartz that is 100 ppm fast would use up the 10 s in 28 hours.

A new session has no schedule, yet a native client that could not connect for 30 s has a real backlog. `attempt > 1` is the evidence for that.
The backlog limit began at 60 s; the simulator's second-failure profile then showed a permanent delay after longer stalls, so it is 120 s.

## Dates

At first a step of media time counted as 2 s at most, so that a timestamp jump would not stall a live stream. But the dates advanced by the whole step, up to 30 s,
and `attempt > 1` gave each new session another 120 s. The two clocks, the pacer's and the dates', were the defect: the pacer now counts the dates' own step, without a cap.

| Case | Options | Choice |
| --- | --- | --- |
| A gap that real time has not covered | Wait it out: a 29 s jump stalls a live stream for 19 s. Shorten the timeline: a slideshow sent without `-re` loses its times | The timeline keeps the gap, and the dates take only what puts them 8 s ahead of the clock |
| A new H.264 session with a high `attempt` | Backdate it: its backlog is unknown. Trust it once: still 120 s | No credit. A client that could not connect for 30 s stays 20 s late; RTMP and SRT never had the credit. Synthetic channels have no dates, and keep it |

The dates now lead by at most 10 s and one frame, plus the 0.2% that a fast clock is allowed.

## Wrong guess

"Backpressure loses nothing." A test with a tiny clip passed. With 24 s at 3 Mbit/s, ffmpeg without `-re` saved 9 of 12 segments: it had
exited with seconds of video in its socket, and the next RTMP acknowledgement caused a reset that discarded them. RTMP replies now wait while input is unread.
Dropping them instead could deadlock a sender that waits for its window.

"A wrong clock only changes the burst." With a 30 ms round trip and 1% loss, an independent check resumed a session at a node whose clock was 13 s behind. That is just within what a pacer permits, so it passed for a lead:
the live edge stalled for 5.9 s, and stayed 2 to 4 s late. Our tests had used steps of an hour. The log now carries the lead as well as the schedule, and a lead cannot grow without frames.
At such a node an outage earns no credit, so the publisher catches up within its unused lead, normally 10 s. Treating any such offset as a backlog was rejected: 50 ms of skew would give each reconnection 120 s.
