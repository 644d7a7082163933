# Readiness of a node that nobody answers

A revoked node answered 200 on `/readyz`, so a load balancer kept sending it viewers, who got 503. So did a node whose cabinet was cut off from its
peers but not from the balancer. Readiness only meant "has been registered once", because a node must serve while etcd and all controllers are down.

| Option | Result |
| --- | --- |
| Tell the node that it is revoked | Peers exchange nothing with a revoked id, by design. It also misses a partition and an expired certificate |
| Require a recent answer from a controller | Takes all nodes out of DNS during an outage that they survive |
| Require any recent message | An idle node hears nothing without controllers, and a cut-off cabinet still hears itself |
| **Require an answer from outside the cabinet, and probe for one** | Chosen |

A controller's answer counts only if it reaches etcd, which proves a path out of the cabinet. A healthy cluster thus sends no extra message. After
2 s of silence a node sends an empty heartbeat, which earlier versions also answer. It keeps to the last node that answered, since a new peer costs two
handshakes, and otherwise tries one more cabinet every 500 ms. After 6 s it is `isolated`. A node starts as isolated, so a revoked one that restarts is never ready.

The cluster test first asserted that the revoked node stays unready, and failed: the test also wipes a peer's disk, and that peer accepts the revoked id until
it has the list again. Likewise, two cabinets that reach only each other both count as ready. A quorum rule would cover that, but would make the
survivors of a large outage unready too.
