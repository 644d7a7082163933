# A revoked controller's list blocked every command

A model found it by reading. With mock servers, a revoked controller that listed the two others made each command fail with `the server's id=c3 is revoked`. It was not run on real controllers.

**Cause.** `RevokedIdCache` took the union of all lists.

**Fix.** A list counts against an id only if no more lists name its sender than that id. A command waits for further lists while every sender is named by one. With a tie, it uses neither controller.

**Test.** `AdminClientTest.IgnoresTheListOfAControllerThatMostOthersHaveRevoked` failed before.

**Cost.** If most of the controllers that answer are stolen, a command believes them.
