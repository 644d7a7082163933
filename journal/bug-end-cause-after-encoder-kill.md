# `last_end` was `broadcaster_ended` after a killed encoder

Known from earlier runs; a model that tested the known limits reproduced it with SIGKILL to ffmpeg over RTMP. SRT had the same mistake.

- **Cause:** the RTMP translator and the SRT gateway sent the same `END` for a lost connection as for an unpublish or a shutdown.
- **Fix:** that `END` has the body `disconnected`, and gives `broadcaster_gone`. libsrt reports a shutdown and a timeout alike, so the gateway tells them apart by the 5 s without data before a timeout.
- **Tests:** `BufferedSessionTest.LastEndDistinguishesAnImpliedEnd` and `tests/bugs/video/srt-reconnect-loses-buffer.py` failed before.
- **Cost:** an RTMP encoder that closes without unpublishing, or an SRT one that pauses for 5 s and then closes, is `broadcaster_gone` too.
