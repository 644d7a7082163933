# A held preload hint got 503 after `channel end`

It was found by a model that tested client histories. The request waited for 6 s for a part that could not exist. A model that tested delivery found it too.

**Cause.** `decide_open_part` ignored the end of the broadcast.

**Fix.** An unlisted part of an ended playlist gets 404.

**Test.** `PlaylistNamesTest.HeldPreloadHintFailsWhenTheBroadcastEnds`, seen failing without the fix.

**Cost.** None.
