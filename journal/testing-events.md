# Testing events and webhooks

An independent test of [events](../docs/events.md) on local clusters, on three cores of a busy machine. The receivers verified signatures with their own code, and compared each repeated event with its first copy. Each case ran once or twice.

## Bugs

| Bug | Cause | Outcome |
| --- | --- | --- |
| A receiver that answered 200 with a body of 2 MiB, or an endless one, got the same event forever, and no later one of that channel. A 410 with such a body disabled nothing | The client discarded the status when the body failed | Fixed: the status counts. A body that never ends still delays the channel's next event by up to 15 s |
| With a waiting backup, a suspension ended the session after 10.2 s, as `ingest_lost`. Without a backup it took 0.4 s | The publisher handed the log to the backup, which was refused too, and no refused publisher gets a lease | Fixed: 0.2 to 0.3 s, as `suspended`. A key rotation takes the same path |
| If a problem ended while etcd was lost, `channel.recovered` never arrived, not even before the session's end | The rebuilt store lacked the degradation, so it dropped the recovery as no change | Fixed: replicas repeat an open degradation |
| With all three replicas paused for 15 s, no event reported the stall | Only replicas observe health | Fixed [later](bug-no-event-without-any-replica.md): a controller reports it |

## What held

| Case | Result |
| --- | --- |
| Delay from the event's timestamp, with RTMP, SRT and native publishers | Under 0.6 s for all six types. 1.1 to 1.3 s for a deletion, and for the first events of a later generation. 3.2 s for the end that `channel recover` causes |
| A killed or paused replica | `channel.degraded` after 2.7 to 4.7 s, as the manual says, which exceeds the goal of 2 s |
| A kill or partition of the main publisher's node with a backup; a restart of a primary | No session event |
| Three channels with back-to-back sessions, while each of six cabinets in turn lost power, was cut off or paused | All 1,864 events, in order, the same for the webhook and for a poller at random controllers; 164 repeats; no gap above 2.1 s; no 410 |
| 24 sessions without a controller, with a restart of each node | All 48 events, 0.5 s after the last controller's start |
| 8 sessions while two etcd members were killed, or paused | 503 for polls; then every event, within 1.9 s |
| Deleting and recreating a live channel; deleting one just after an outage | Every event, in order |
| 8 sessions without a controller, and then a loss of etcd's disks | Every event; `store_restored`; `events --follow` exits with `cursor_expired`. One event had `follows_gap`, although this receiver had missed nothing |
| 462 sessions in 8 s, which replaced each other during 10 `channel end` commands | 462 starts and 461 ends before the last one timed out |
| 15 other webhooks: slow, silent, down, closing, 500, 410, 302, 429, long bodies, HTTPS | The healthy one had its events in 0.2 s. No redirect was followed |
| HTTPS, with a test authority mounted over the system's in a mount namespace | Delivered. An unknown authority and a wrong name fail, and `last_error` says why |
| 17 queries, 21 bodies and URLs, 11 other routes with a backend's certificate | Errors name the cause; cluster routes get 403 |
| Secrets, and a token in the URL | In no log; the token is in no metric |

Not tested: `cpu_overload` and `rendition_lagging`, a full ring, and over 512 events of a channel without a controller.

## The checker's exceptions

| Exception | Verdict |
| --- | --- |
| No check of recoveries after a restore | It hid the third bug: without it, 3 of 200 seeds failed. Removed; with the fix, 500 default and 250 lifecycle seeds hold P32 |
| A consumer that was told of a restore may lack earlier events | Without it, 7 of 200 lifecycle seeds fail. In each, only the webhook that fails half of its requests lacks an event, of a short session that began 2 to 6 s before the restore, on a channel whose ladder changed. That is the documented loss, and a real exception to P32 |
| A channel may stay degraded while its input lags | By the code, it uses the product's threshold and the replica's present report, so `channel show` has the problem too. It cannot detect a wrong measurement of the lag |
| Liveness limits are cleared before the last check | It hides nothing: those runs used to end at that point |

## A recovery that a restore lost

After later merges, `vmesh-sim --seeds 138` left a poller degraded for good. etcd was restored 0.25 s after a recovery had been stored, and before the poller's next request. Replicas repeated only a degradation without a confirmed recovery.
They now repeat the session's last pair.

**The first fix passed that seed and was wrong.** Its trace showed the webhook getting another replica's degradation, with a new id, and discarding the recovery, whose id it knew. The check covered only the poller.
It now covers the reliable webhook too, and a repeated recovery is dated 1 ms later, which gives it a new id. Only that seed covers it, so a change of the protocol can hide it.
