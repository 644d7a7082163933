# With a late backup, transcoded renditions omit a session's last pictures

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/video/late-backup-drops-last-pictures.py` shows it, as an expected failure.

- **Effect:** `source` ends with frames `216 220`, and transcoded renditions with `216`. One or two pictures are missing.
- **Trigger:** B-frames; the main publisher closes between a P-frame and its B-frames; a same-bitstream backup is over 1 s late, and then ends without a further frame (or disconnects).
- **Cause (from reading):** `BufferedSession::end_or_hand_over` calls `log::end_segment` while `awaits_picture` is set, so transcoders keep their reordered pictures. The later `end_session` has no open segment to flush them into.
- **Frequency (cf08d7c):** every run with such a cut. Cuts after a complete group of B-frames hold (4 of 4).
- **Control:** without the backup it holds. **0.3.0** holds: a regression of d1f4dd5. See also `late-backup-unlists-source`.
