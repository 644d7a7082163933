# Attempts that were left out at first

These commits are in the history. The bugs' own files say what became of each.

| Commit | Bugs | Why it was left out | Afterwards |
| --- | --- | --- | --- |
| c7ee92c | Jitter, route changes and surges on slow uplinks | `uplink_below_setting` missed P9 in three runs on a busy machine | Replaced by provisional limits. The surge is open |
| 0a17114 | CPU saturation, `--cpu-quota` seeds, a pause beside an idle node, timestamp bursts | Seed 98 newly failed P15, and its last edit was not compiled | Landed in pieces. Saturation is partly open |
| 6aae618 | Closed, ended and forgotten sessions | Unfinished | Landed in pieces, except for forgotten sessions |
| 9913306 | Playlists after a merge or a recovery, and a moved replica | Incomplete, and never compiled | These bugs were fixed one at a time |
| ffe071a, 5448849, 1387b9f | Revocations at etcd and at an empty node; confinement of media processes | A refused `cluster up` left a directory, and cluster tests failed under each sanitizer | Landed again. The sanitizer failures did not recur |

Each was one large change for several bugs. Landing one bug at a time worked where that had not.
