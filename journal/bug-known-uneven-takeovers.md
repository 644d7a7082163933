# Takeovers were uneven, and can overload their node

**The first part is fixed.** Found by models that checked the promises and measured failovers.

## An idle cabinet took over most encoders

- **How it showed:** in `tests/bugs/history/known_uneven_takeovers.py`, one of four cabinets returned idle, and became the first standby of 16 of each other cabinet's 24 transcoded renditions, against a bound of 13.
- **Cause:** the bound counted source renditions, which cost almost nothing. The next criteria prefer the least loaded node, and apply only to encoders, so that node's share consisted of encoders.
- **Fix:** the bound also holds among the encoders alone. If no cabinet satisfies both, the bound on all renditions decides.
- **Test:** `KeepsTakeoverBoundForEncodersWhenACabinetReturnsIdle` failed before. The script now has 13 of 24.
- **Cost:** busier nodes take the encoders above the bound, although the idle cabinet has room for them.

## A takeover overloads its node, and the rendition moves again

**Open.** That was [seen near CPU saturation](processing-delay.md#open-defects), and on
[four-core nodes with two H.264 ladders](ladder-placement.md). The load model counts encoders but not viewers or the protocol thread, and a vacant lease goes to the first standby whatever its
load. Asking for spare cores first would lengthen every failover. The unexplained exit of a process in those runs was not examined.

`tests/bugs/history/takeover_overloads_standby.py` shows it, as an expected failure: the first standby shares its core with a busy process. The rendition moved 2, 2 and 4 times, and once in the control.
In one run, the second move came 0.8 s after the takeover. No fix was tried: a standby that encodes nothing has no measurement of its capacity, so asking it first would not help here.
