# Keeping the takeover bound (P17)

Two runs exceeded "1.5 times the even share, rounded up, + 1".

## A burst of creations through several controllers: 15 against 14

Each controller places from its own copy of the store. The score ends with "least used cabinet", so
controllers with equal copies make equal choices, and up to eight of them fill the same cabinet pair.
Rebalancing repaired that seconds later, but a cabinet can fail in those seconds.

| Option | Result |
| --- | --- |
| Forward every creation to one controller | Not built. It needs forwarding and a takeover rule, and two owners still overlap |
| Read after the write, and move what exceeds the bound | Chosen. Of those who filled a pair, the last writer sees all the others |

A creation already waits for its replicas between two writes, so the extra read runs during that wait.

**Wrong guess 1: the correction converges by itself.** In the new test, eight controllers run in lockstep.
All saw the excess, all moved to the least used cabinet, and all saw the excess there. The test never
returned. Corrections are now limited to eight rounds.

**Wrong guess 2: dropping "least used" from the score leaves enough ties.** The test still ended with 9
against 7. I then blamed the CPU term, which is continuous in an overloaded cluster; making it boolean
changed nothing. The cause was "fewest takeovers on this node", which has one winner in a small cluster.
A correction now draws among all nodes below the target, by a hash of the channel's version.

## Three cabinets, one of them suppressed: 11 against 10

Suppression ranked above the bound, so the only healthy survivor got every first standby. The bound now
ranks first, and counts suppressed cabinets. A suppressed cabinet gets exactly the excess, here 1 of 11.
This cannot add lease churn: a standby on a flapping link acts only after a second fault.

Candidate repair demotes suppressed standbys, and would have undone each such move four times a second. It
now keeps one while every healthy cabinet is at the bound. The test requires a fixed point.

`cabinet_power_loss.json` then passed: no violation, recovery in 2.68 s, failover delay p99 683 ms, and at most 21% of
the takeovers in one cabinet. An earlier run of it, at a load average over 1,000, was invalid and had 16 violations.

## Policies

The same 5,000 primaries on 25 cabinets of 40, with the first standby on the primary's slot of the chosen cabinet.
Three seeds; the even share is 8.3 and the bound 14.

| Policy | Most takeovers in one cabinet | On one node | Cores on the busiest node after a loss |
| --- | --- | --- | --- |
| Next cabinet | 216, 229, 220 | 8 | 2.76-2.79 |
| Random | 18, 18, 17 | 3-4 | 2.22-2.52 |
| Less used of two random cabinets | 11, 11, 11 | 3 | 2.31-2.40 |
| Least used (chosen) | 9, 10, 10 | 1 | 1.92 |

Two choices also keeps the bound, but needs the same counts, so it saves nothing. The losers were added in cd1ab93
and removed in 7d04c64.
