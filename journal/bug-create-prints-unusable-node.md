# `channel create` printed the URLs of a drained or dead node

Found by a model that tested the operator's tools.

**How it showed.** With one of five nodes drained and one dead, 9 of 25 creations named one of them.

**Cause.** It took any registered node.

**Fix.** It takes a random node that is up and active, and if possible not suppressed.

**Test.** `tests/bugs/storage/create-prints-unusable-node.py`.

**Cost.** One more request in a local cluster.
