# Peer links sent many times the rate of an uplink with a short queue

**Fixed.** Found by a model that traced [a surge on slow uplinks](bug-known-slow-uplink-surge.md), where one node sent 121 Mbit/s to its peers on an uplink of 12.

- **How it showed:** in virtual time, a stream of 7 Mbit/s with large keyframes sent 147 Mbit/s into a path of 12 with a 2 ms queue and a short round trip. 95% was dropped.
- **Cause:** `RateController` slowed down only for three separate runs of loss in a round, and only while the pacer held packets back. A short queue drops the tail of each window in one run, and the window limited the link before the pacer did. Each detected loss reopened the window.
- **Fix:** three rounds in a row that lose over 60% of their packets lower the rate in any case. The same stream now sends 9.7 Mbit/s, and delivers as much as before.
- **Test:** `DoesNotFloodAShortQueue` sent 61 Mbit/s before, against its limit of 18.
- **Cost:** none measured. With 10 to 50% random loss, the delays and rates of a link are unchanged.
- **Failed attempt:** a threshold of 50% delivered 748 instead of 891 of 900 frames at 50% random loss. With 67%, a 30 ms path with a 10 ms queue kept its peaks of 32 Mbit/s.
- **What remains:** behind a 100 ms queue, three rounds take longer, and a backlog still sends up to 2.6 times the path's rate in single seconds.
