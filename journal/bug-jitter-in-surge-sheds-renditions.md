# Intermittent jitter that began in a surge withdrew renditions

**Fixed.** Found by a model that fixed [jitter without a surge](bug-known-jitter-sheds-renditions.md), with `tests/bugs/history/jitter_in_surge_sheds_renditions.py`.

- **How it showed:** a node's viewers rose from 10 to 30 Mbit/s on an unlimited link, and its links then had 80 ms more delay for half of each second. Its capacity fell to 9 Mbit/s, and it refused 189 requests (P15).
- **Cause:** `EgressLimiter` assumes that a delay in a surge is a queue, since a surge cannot wait for a probe. Only three delayed samples in a row at a low rate refuted that, and each pause of the jitter restarted the count.
- **Fix:** a queue can only consist of bits to peers, bits that waited in the sockets, and what the limit allows above the viewers' peak rate. Two onsets within 5 s that are too large for those refute the assumption.
- **Tests:** `RestoresCapacityUnderIntermittentJitterThatBeginsInASurge` failed before. The script passed three of three runs, and also with the publisher on that node, with the delay on all nodes, and with a period of 3 s.
- **Cost:** traffic of another host that suddenly fills a shared uplink twice looks the same. The limit is then provisional until a probe or a loss confirms it. That was not run.
- **Limit of the method:** until the second onset, 2 s in the script, the node takes the delay for a queue. With that jitter on three surging nodes, none of 36 joins was refused. At first the two look alike: the first real queue of `uplink_below_setting` was 55 to 98 ms, with empty sockets and no loss.
- **Failed attempt:** counting every rise of the delay, also from within a queue, took an uplink that had slowed down for jitter, and `FollowsUplinkWhoseRateChanges` kept a queue of 1 s.
- **Seen meanwhile:** in one run of `uplink_below_setting` on a busy host, the older rule refuted a real queue. Bursts to peers caused three delays of 23 to 40 ms at under 60% of the peak rate, and two leases then moved.
