# After the wait for a backlog, an older connection fenced a newer one

Found by a model that tested [the wait for a closed session's backlog](bug-reconnect-loses-paced-session.md). Two publishers waited at different nodes. At 100 ms RTT, the newer one was `fenced` in half of the channels.

## Cause

The backlog's end released both at once. Each compared its connection with a tail that had neither session, and the later claim won.

## Fix

A publisher whose grant shows an open main session that began after its claim begins no session. It releases the log, the other one resumes, and the connections are compared again.
A session that had `READY` is in every later grant. One that had not claims again.

## Tests

`ClosedSessionTest.DelayedClaimOfAnOlderConnectionDoesNotFenceANewerOne` and `history/older_successor_fences_newer` failed before.

## Cost and alternatives

Two claims that cross cost a few more round trips, and the older publisher can be on air for that time. A conditional claim would be refused for as long as a live publisher appends.
