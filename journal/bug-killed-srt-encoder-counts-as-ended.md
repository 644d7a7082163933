# A killed SRT encoder with a latency of 5.5 s or more is reported as `broadcaster_ended`

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `video/killed-srt-encoder-counts-as-ended` shows it, as an expected failure.

- **Seen:** ffmpeg with `latency=6000000` is killed, and `last_end.cause` is `broadcaster_ended`.
- **Promise:** observability.md, and the changelog: "A killed encoder is `broadcaster_gone`".
- **Cause:** srt_gateway.cc requires `silence > 1s` since the last delivered packet. The latency buffer delivers until shortly before the 6 s idle timeout.
- **Frequency:** 3 of 3 (5.5 s and 6 s). **Control:** 0.12, 2 and 4 s give `broadcaster_gone`.
- **0.3.0:** has it.
- **Rank:** 2, minor.
