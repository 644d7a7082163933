# Two lost notices delayed a segment by a whole batch

`vmesh-sim --maintenance --seeds 1` at 368e7ded had a segment delay of 0.476 s, against a limit of 0.359 s. No node was restarting. 59 other seeds passed.

**Wrong guesses:** the ladder's last chunks waiting for each other, and an encoder result that returned lazily. A trace of the primary showed neither. It held the segment's last frame from 58.617 s, and learned of its commit only at 59.020 s, with the next frames.

A primary learns a commit from copies of two replicas' acknowledgements. They were datagrams, and the seed's links lose 3%. The ingest node probes for its own lost acknowledgements, but it had them all.
Replicas learn that commit from the next append, so their heartbeat replies did not help. At 1% loss, two of three copies are lost for one segment in 3,400.

| Option | Verdict |
| --- | --- |
| The primary asks after a round trip | No replica knows the answer, and it would need a timer for every batch |
| The ingest node sends a heartbeat at the commit | Three packets and wakeups more, and the primary still waits for its own next heartbeat |
| Reliable copies in the last 200 ms | A later copy replaces a lost earlier one, so only the last one matters |
| **Reliable copies for a segment's last frame** | Chosen. Its cost in packets was not measured alone |

`LadderTest.LostDatagramsDoNotDelayEndOfSegment` fails without the change. The seed passes too, but any change of the protocol shifts its run.
