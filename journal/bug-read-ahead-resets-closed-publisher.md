# A new connection can cost a closed RTMP publisher the data in its send buffer

**Open.** Found by a model that tested [the wait for a closed publisher's backlog](bug-reconnect-loses-paced-session.md). `ingest/read_ahead_resets_closed_publisher` is the expected failure. Before that wait, more was lost.

**How it shows.** ffmpeg sends a file faster than real time and exits with 0, and a second one connects at once. In a third or more of the channels, the first session lacks its last 1 to 4 s. No acknowledgement covers them.

**Probable cause, from reading.** An RTMP acknowledgement is deferred only while the socket has input. The read-ahead empties it for a moment, and the closed sender answers the acknowledgement with a reset, which discards its send buffer. Senders that only half-close lost nothing.

**Left to try.** Defer replies during a read-ahead. That was not tried.
