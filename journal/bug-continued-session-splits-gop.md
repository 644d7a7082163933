# A continued session has a `source` segment that starts inside a GOP

**A [stated limit](../docs/limits.md#limits-of-the-design).** It remained after a model fixed [`vmesh publish`](bug-slow-uplink-outage-misorders-pictures.md), whose entry has the details. `tests/bugs/video/continued-session-splits-gop.py` shows it, as an expected failure.

- **How it shows:** a native client continues a timed-out session inside a GOP, and the next segment starts without a keyframe (P20).
- **Cause:** the timeout has listed the first part of that GOP.
- **Why it has no fix:** B5 forbids both repeating that part and dropping the rest.
