# Without a quorum, a plain reload waited up to 4 s

It was found by a model that tested client histories. A reload that followed another viewer's got its 503 after 3.8 s.

**Cause.** Its core request was issued only after the first had timed out.

**Fix.** It gets [its own deadline](bug-blocking-reload-early-503.md), as blocking reloads do. The first version of that fix had left plain reloads out.

**Test.** `RequestCoalescerTest.LatePlainReloadWaitsForOnlyOneTimeout`, seen failing before the fix.

**Cost.** None.
