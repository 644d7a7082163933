# HTTPS joins and redirects named a node without a certificate

It was found by a model that tested leads from reading. The backup pathway, or the target of a drain, refused the connection.

**Cause.** A node advertised `https_port` whether or not it listened on it, and no selection considered the scheme.

**Fix.** Such a node advertises port 0. Joins, backups, steering and redirects select only nodes that accept the scheme of the request. If random draws find none in a cabinet, its nodes are searched.

**Test.** `PlaylistNamesTest.HttpsUrlsNameOnlyNodesWithCertificate`, seen failing before the fix.

**Cost.** `GET /v1/cluster` reports `https_port` 0 for such a node.
