# A reload for a part that the viewer has seen still goes backwards at a lagging node

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `history/lagging_node_reload_goes_backwards` shows it, as an expected failure.

- **What a user sees:** after a playlist that ends at part 3.3 at one node, `?_HLS_msn=3&_HLS_part=0` at another gets 200 with a playlist that ends at part 3.0.
- **Promise:** P8, P27. The README's known issue about a low `_HLS_msn` has the same symptom, but its script shows the response cache. This route needs no cache, so a fix of that script leaves it.
- **Trigger:** the second node is cut off from the replicas for about a second, and has not yet heard of the requested part.
- **Cause (by reading):** `MediaResponder::decide_playlist` (`src/protocol/delivery/media_responder.cc`) sets `has_blocked` from the node's own, unconfirmed live edge. The reload is then answered, without `confirm_live_edge`, by the first of the delayed updates.
- **Frequency:** 2 of 2 script runs at d53e7ce, and 12 of 21 single attempts. Without parts, 0 of 10 after 4.3 s.
- **Control:** a plain reload: 0 of 15 attempts.
- **0.3.0:** has it (1 of 1).
- **Rank:** 2. `docs/protocols.md` tells clients not to ask below what they have seen.
