# One node's wrong clock shifted the dates of later broadcasts

Found by a model that tested request histories. After a session at a node whose clock was a day ahead, the next broadcast was dated 86,395 s in the future.

## Cause

Dates never ran backwards on a channel, although only a playlist needs that.

## Fix

`begin_broadcast` clears the offset of the dates.

## Test

`SessionBoundaryTest.NewBroadcastIgnoresTheDatesOfThePreviousOne` failed before the fix.

## Cost

None. Within one broadcast the error persists, since a playlist's dates must not repeat.
