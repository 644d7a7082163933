# A new connection could cost a closed RTMP publisher the data in its send buffer

Found by a model that tested [the wait for a closed publisher's backlog](bug-reconnect-loses-paced-session.md). Before that wait, more was lost.

**How it shows.** ffmpeg sends a file faster than real time and exits with 0, and a second one connects at once. In a third or more of the channels, the first session lacks its last 1 to 4 s. No acknowledgement covers them.

**Cause.** An RTMP acknowledgement is deferred only while the socket has input. The read-ahead empties it for a moment, and the closed sender answers the acknowledgement with a reset, which discards its send buffer. Senders that only half-close lost nothing.

**Fix.** If a pause ends with at least 16 KiB unread, replies wait for 2 s, which is the longest read-ahead. The rule is in `IngestServer`: withholding new acknowledgements in the session would
not stop those that are already queued there.

**Test.** `ingest/read_ahead_resets_closed_publisher` lost 38 to 85 of 780 pictures in 7 of 10 channels before, and none in 20 after. `IngestServerTest.DefersReplyAfterABacklogAlthoughTheSocketIsEmpty` guards the rule.

**Cost.** A sender that stops at its acknowledgement window waits up to 2 s after such a pause. Errors are not delayed.
