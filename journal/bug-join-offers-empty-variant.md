# Off air, a join offered a variant without segments

It was found by a model that tested delivery. `720p` was paused for over 8 s, and the publisher stopped meanwhile. Joins then offered an empty `720p.2`.

**Cause.** An empty name was omitted only while the source was advancing.

**Fix.** See [the rule that replaced it](bug-join-offers-lowest-only.md).

**Test.** `PlaylistNamesTest.JoinOffAirOmitsRenditionThatReturnedWithoutSegment`, seen failing before the fix.

**Cost.** As during the pause, the transcoded renditions above it are omitted too.
