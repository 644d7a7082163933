# A merge off air still empties rewind if nobody ran `channel end`

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/delivery/merge-empties-rewind-without-end.py` shows it, as an expected failure.

- **What a user sees:** a rewind join offers `source.2`, `720p.1001` and `360p.1001`, each with no segment, although the segments are retained (`source/0.seg` is 200).
- **Trigger:** the publisher stops normally, without `channel end`. One replica is lost, and another loses power.
- **Cause:** `select_playlist` (`src/protocol/delivery/join_router.cc`) falls back to the earlier name only if `broadcast().ended()`.
- **Frequency:** 3 of 3 at f84e3d5. 0.3.0 has it too (1 of 1).
- **Control:** with `channel end` before the merge, each variant has its 4 segments.
