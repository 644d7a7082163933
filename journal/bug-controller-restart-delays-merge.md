# A restart of all controllers delayed a merge

It came from the journal (the second half of K19). `history/controller_restart_delays_merge` showed it on the real programs: no merge followed within 14 s of the controllers' start, although `merge_timeout` had passed.

**Cause.** Only controllers counted the timeout. They write a down node's duration four times in it, so each restart lost up to 15 s, besides the time in which none ran.

**Fix.** A reconciling replica reports how long each peer has not answered it. If that exceeds `node_timeout` plus `merge_timeout`, and the peer is marked down, the merge starts.
The earlier plan, to store the wall-clock time of the failure, would have trusted the controllers' clocks.

**Test.** That script.

**Cost.** A replica that was cut off from one peer for that long merges as soon as the peer is marked down.
