# A blocking reload got another viewer's timeout

It was found by a model that tested delivery. A request got 503 after 0.2 s, because another one for that segment was 5.8 s old.

**Cause.** `RequestCoalescer` gave any 503 to every request that shared the core request. Preload hints and segment fetches had the same fault.

**Fix.** Late waiters share a new core request. Each gets the earlier 503 once it has waited as long as that one did. A new request alone would have held some for 12 s, and the worker's tick of 1 s is too coarse, so the worker wakes for these deadlines.

**Test.** `RequestCoalescerTest.GivesEachLateWaiterItsOwnTimeout`, seen failing before the fix.

**Cost.** 8 bytes per waiting request.
