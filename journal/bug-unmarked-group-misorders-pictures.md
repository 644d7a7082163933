# A client without `awaits_next_frame` misorders B-frames after a timeout

**A [stated limit](../docs/limits.md#limits-of-the-design).** It remained after a model fixed [`vmesh publish`](bug-slow-uplink-outage-misorders-pictures.md), whose entry has the details. `tests/bugs/video/unmarked-group-misorders-pictures.py` shows it, as an expected failure.

- **How it shows:** a native client continues a timed-out session between a P-frame and its B-frames, and transcoded renditions show the P-frame first (P26).
- **Cause:** the timeout makes the transcoders output the acknowledged P-frame.
- **Why it has no fix:** P13 forbids withholding its acknowledgement, P7 lists it, and P5 forbids changing that segment.
