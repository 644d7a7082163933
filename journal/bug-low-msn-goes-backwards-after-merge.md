# After a merge, a reload with a low `_HLS_msn` goes backwards

**Open.** It remained after [the fix for other reloads](bug-low-msn-goes-backwards.md), whose author, a model, found it by reading. `tests/bugs/history/low_msn_goes_backwards_after_merge.py` shows it, as an expected failure.

- **Trigger:** one replica lags, one is lost, and the third starts from an older copy of its disk. After the merge, a viewer reloads the old playlist with `_HLS_msn=0`. Stock players never ask so.
- **Got:** a playlist of two segments, after one of four (P8).
- **Runs:** 3 of 3. The control, a plain reload, gets an error. It was not tried without a rollback.

**Cause.** `create_unproven_playlist` assumes that a viewer has not seen the entry that its blocking reload names. It answers with the survivors' playlist, although the excluded replica listed more.

**No fix was built.** Answering 503 would [leave the last proven segment unlisted](bug-merge-leaves-segment-unlisted.md) (P7). Answering only reloads for the last entry would narrow the bug, but the survivors cannot tell
a viewer that waits for that entry from one that has seen later ones.
