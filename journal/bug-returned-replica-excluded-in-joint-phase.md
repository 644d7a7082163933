# An excluded replica that returns during its replacement gets no vote

**Open.** Found by a model that tested [the exclusion through a joint phase](bug-aborted-replacement-after-merge-stalls.md), which caused it. `history/returned_replica_excluded_in_joint_phase` is the expected failure.

**How it shows.** The spare node cannot finish, so the joint phase lasts up to 40 s. The excluded replica returns, and a survivor then fails. The channel stalls until a second merge, instead of 4 s. No frame is lost.

**Cause.** `survivors` lasts through the joint phase, and `joining_process_token` names the new member until it ends.

**Why that change stays.** Without it, a similar sequence stalled the channel until an operator's recovery.

**Left to try.** Abort the joint phase once the excluded replica reports a process token. That was not tried.
