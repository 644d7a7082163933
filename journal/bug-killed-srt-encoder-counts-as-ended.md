# A killed SRT encoder with a latency of 5.5 s or more was reported as `broadcaster_ended`

Found by a model that tested the fixes of `last_end`. Release 0.3.0 has it too.

- **Cause:** the gateway measured the silence before a broken connection from the last delivered packet. A long latency buffer delivers until shortly before the idle timeout of 6 s.
- **Fix:** it samples libsrt's count of received packets every 100 ms, and measures the silence from the last arrival.
- **Test:** `video/killed-srt-encoder-counts-as-ended` failed before.
- **Cost:** none measured.
