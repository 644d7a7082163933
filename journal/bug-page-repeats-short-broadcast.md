# The page skipped the start of a short broadcast, and replayed it later

Found by a model that tested recent fixes. Off air, the page played only the second of two segments. When the publisher returned, it went back to frame 0. No release has it.

**Cause.** An attempt to [play a short broadcast](bug-page-ignores-short-broadcast.md) let hls.js start near the live edge, and the page still joined again at the third segment.

**Fix.** That attempt is undone.

**Test.** `tests/bugs/video/page-repeats-short-broadcast.py` failed before.

**Cost.** A broadcast of under three segments again waits for the next session or its end.
