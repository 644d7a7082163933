# A paused page resumed in the next broadcast

It was found by a model that tested the page in Chromium. After a long pause, `channel end` and a new broadcast, Play skipped the rest of the ended one.

**Cause.** The page entered rewind through a new join, which has only the current names.

**Fix.** When it enters rewind from an ended playlist, it reuses the variants of its last join, with `rewind=1`. **Back 30 s** takes the same path.

**Test.** `test_paused_page_resumes_in_its_own_broadcast`, seen failing before the fix.

**Cost.** None.
