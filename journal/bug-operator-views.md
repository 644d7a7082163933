# Three wrong answers of the dashboard and `channel show`

| Fault | Cause | Fix |
| --- | --- | --- |
| A pause of two replicas for 8 s was a failover of 20 ms | A replica measured from the last message of the old holder that it processed. After its pause, those were the queued ones | A message after the lease's expiry counts only once renewals have continued for a whole lease |
| A refused encoder was `broadcaster_gone` | The session's end had only that cause | `last_end.refusal_code`, committed with the end. `cause` keeps its documented values |
| Without etcd, a healthy channel had "2 of 3 replicas" | Nodes then search among the controllers, so none hears all three, and the dashboard took the best single answer | `/v1/primaries` names the replicas, and the dashboard takes their union |

For the duration, the maximum over the replicas was rejected: one that had been cut off for a minute would make any later failover last a minute.
For the refusal, matching `last_refusal` by time was rejected: a stranger's wrong key could then explain another session's end.
