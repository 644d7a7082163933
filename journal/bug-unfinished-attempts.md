# Unfinished attempts

These commits are in the history, but their changes are not in the tree.

| Commit | Bugs | Why it is left out |
| --- | --- | --- |
| c7ee92c | Jitter, route changes and surges on slow uplinks | `uplink_below_setting` missed P9 in three runs on a busy machine |
| 0a17114 | CPU saturation, `--cpu-quota` seeds, a pause beside an idle node, timestamp bursts | Seed 98 newly fails P15. Its last edit was not compiled, and no cluster test ran |
| 6aae618 | Closed, ended and forgotten sessions | Unfinished, with no recorded test result |
| 9913306 | Playlists after a merge or a recovery, and a moved replica | Incomplete, and never compiled |
| ffe071a, 5448849, 1387b9f | Revocations at etcd and at an empty node; confinement of media processes | Reverted. Four release tests found an unexpected directory after a refused command, and at least four cluster tests failed under each sanitizer, undiagnosed |
