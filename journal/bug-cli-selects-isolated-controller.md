# With one of three cabinets cut off, commands chose its controller

Found by a model that tested the control plane.

**How it showed.** `rotate-key`, `end` and `delete` failed with "etcd did not answer", although the other two controllers could execute them.

**Cause.** A controller is ready only with three cabinets. If none was, the command used the first that answered.

**Fix.** In that case it compares the controllers' overviews, and takes one that reads a verified etcd, or else one that reads etcd at all, which `accept-store` needs.

**Test.** `AdminClientTest.SendsAChangeToAControllerThatReachesTheStoreIfNoneIsReady`.

**Cost.** One more request, only while no controller is ready.
