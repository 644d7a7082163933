# One constant rise of the round trip withdrew renditions

**Fixed.** Found by a model that tested the running system, with `tests/bugs/history/route_change_sheds_renditions.py`.

- **Trigger:** one node's round trip to the other cabinets rises once, by 60 to 600 ms, as after a change of route. The node serves 20 Mbit/s, of 10,000.
- **Got:** an egress limit of 9 to 11 Mbit/s. The source was withdrawn 9 to 11 s later, in 8 of 14 trials, and in a random run for up to 22 s after the delay.
- **Cause:** `EgressLimiter` lowered the limit for 2.5 s although the delay did not respond. Only the base round trip then moved. The decreases stayed, and their count slowed the recovery up to 64 times.
- **Fix, tests and cost:** those [for jitter](bug-known-jitter-sheds-renditions.md). The script has no refusal at steps of 250, 400 and 600 ms. The pacing limit still falls to about half of the demand for a few seconds.
- **Failed attempt:** a backlog in the viewers' sockets confirmed the limit after one sample, and sockets with nothing in flight counted. The limit fell to 1 Mbit/s.
