# Two stopping cabinets redirected a viewer in a loop

It came from the journal. Each selected the other, since neither was suppressed yet.

**Cause.** A redirect relied on the directory, which lags a SIGTERM.

**Fix.** The target must first admit the viewer, without a bound on its load. A draining or silent node does not. Without a target, the node serves the playlist itself.

**Test.** `PlaylistNamesTest.StoppingNodesRedirectNoViewerToEachOther`, seen failing without the fix.

**Cost.** One round trip per redirect.

**Rejected.** A marker in the URL stays there in players that reload the redirected URL, and would disable a later redirect.
