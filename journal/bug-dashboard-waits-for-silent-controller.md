# Without etcd, the dashboard waited for a silent controller

Found by a model that tested the fix of [`node drain`](bug-drain-returns-early.md), which had caused it. No release had it.

**How it showed.** With etcd down and one controller silent, the dashboard updated 7 times in 30 s, not 31.

**Cause.** No overview had the highest rank, so each query waited for the silent controller's timeout of 5 s.

**Fix.** After the first answer, the other controllers get as long as it took, plus 500 ms.

**Test.** `AdminClientTest.DoesNotWaitForASilentControllerIfNoneReachesTheStore`.

**Cost.** A better controller that is much slower than the first is missed. A drain then keeps waiting, and reports no false success.
