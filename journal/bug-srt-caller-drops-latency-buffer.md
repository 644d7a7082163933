# An SRT caller with a very large latency buffer cuts its predecessor's end short

**Open.** Found by a model that tested [the limit of an SRT caller's wait](bug-waiting-srt-caller-loses-frames.md), which caused it. `ingest/srt_caller_drops_latency_buffer` is the expected failure.

**How it shows.** A caller at 50 Mbit/s with a latency of 8 s closes, and reconnects to another node. It loses the last 9 to 11 of 420 pictures. At 30 Mbit/s it loses none.

**Cause, from reading.** `SRTO_RCVDATA` counts packets that are not yet due, so the latency alone fills the half of the buffer that ends the wait.

**Why that change stays.** Without it, a caller at 20 Mbit/s silently lost a third of its pictures behind a backlog.

**Left to try.** Count only the packets that are due. That was not tried.
