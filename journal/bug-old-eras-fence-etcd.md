# Four old eras fenced the only etcd

A model found it while it wrote the missing test of the era count. After four eras in quick succession, one more fenced etcd, however much later it came.

**Cause.** The count restarted when a stable era's successor began, but `StoreVerifier::start_era` checked it before that.

**Fix.** That check ignores the count in an era that has lasted an hour.

**Test.** `EraCountTest.RestartsAfterStableEra` failed before. It was not run on real processes.

**Cost.** None.
