# Takeovers can be uneven, and can overload their node

**Open.** Found by models that checked the promises and measured failovers. `tests/bugs/history/known_uneven_takeovers.py` shows the first part, as an expected failure.

**An idle cabinet takes over most encoders.** After one of four cabinets returns idle, it is the first standby of 16 of each other cabinet's 24 transcoded renditions, against a bound of 13.
The control, without a drain, has at most 8 of 18. The bound counts source renditions, and the next criteria prefer the least loaded node. This was left alone: after a loss, the idle cabinet
has 16 encoders and the others 28, so a stricter bound would move load to the busier nodes.

**A takeover overloads its node, and the rendition moves again.** That was [seen near CPU saturation](processing-delay.md#open-defects), and on
[four-core nodes with two H.264 ladders](ladder-placement.md). The load model counts encoders but not viewers or the protocol thread, and a vacant lease goes to the first standby whatever its
load. Asking for spare cores first would lengthen every failover. It has no script, and was not run again, since the host had over 30% steal time. The unexplained exit of a process in those runs was not examined.
