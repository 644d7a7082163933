# A saturated node refused an admitted viewer's new connection

Found by a model that checked the promises, in 2 to 17% of such connections. A viewer reloaded its lowest playlist on a new connection, while viewers that never joined saturated the node, and got 503 `overloaded`.

**Cause.** `Connection::should_deflect` refuses the first playlist request of a connection, so that viewers that arrive from a lost cabinet join again. Their URL was the same as that of a viewer that this node had admitted.

**Fix.** The variant URLs of the admitting node carry `node=ID`, and that node does not deflect them. The backup's URLs, and their clones, have none.
A plain flag would not do: `vmesh watch` takes a variant's query along to other nodes.

**Tests.** `history/known_admitted_viewer_refused` failed before the fix. In CI: `ViewerServerTest.NeverDeflectsAViewerThatThisNodeAdmitted` and `JoinRouterTest.NamesTheAdmittingNodeOnlyInItsOwnUrls`.

**Cost.** A longer URL. A viewer that has moved to its backup is still deflected there on each new connection, until it joins again.
