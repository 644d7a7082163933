# An SRT caller with a very large latency buffer cut its predecessor's end short

Found by a model that tested [the limit of an SRT caller's wait](bug-waiting-srt-caller-loses-frames.md), which caused it. `ingest/srt_caller_drops_latency_buffer` shows it.

**How it shows.** A caller at 50 Mbit/s with a latency of 8 s closes, and reconnects to another node. It loses the last 9 to 11 of 420 pictures. At 30 Mbit/s it loses none.

**Cause.** `SRTO_RCVDATA` counts packets that are not yet due, so the latency alone fills the half of the buffer that ends the wait.

**Why that change stays.** Without it, a caller at 20 Mbit/s silently lost a third of its pictures behind a backlog.

**Fix.** The wait ends when the due packets exceed the free space. libsrt does not count them, so they are the share of the buffer's time span that exceeds the latency.
With a short latency that is the earlier rule. The script saved 828 of 840 pictures before, and all after.

**Cost.** With a long latency, less space is left for the time from the report to `READY`: about 2 s in the script's case.
