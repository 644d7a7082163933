# Slow hosts

At full size, up to one VM in ten had over 20% steal, and 84 to 98% of the leases that moved without a fault left such a VM. A takeover always chose the first standby,
so one in ten went to another slow host, and could move again.

## The rule

Each node keeps the median of its processing delay over 16 s. Standbys report it to their primary and to the replicas, in messages that they send anyway.
A standby with over twice the other's delay, plus 10 ms, ranks last in a takeover and in a move.

| Option | Why not |
| --- | --- |
| A fixed threshold | On a fleet that is busy everywhere, nodes would cross it at random, and the takeovers would lose their even spread |
| The slow standby declines, as a draining one does | The next one starts at least 150 ms later |
| The encoders' speed | A standby does not encode, and a configured cost may be wrong on every host |
| Moving a primary off a slow host before it lags | A move without a lag is churn whenever the judgement is wrong |

## What is known

Two scripted tests show the order: a standby with 30 ms is passed over, and neither 30 against 20 ms nor 150 ms for 4 s changes it. **The goal, no second move with a tenth of the hosts at half speed, was not measured.**

The rule sees a host that makes threads wait, as steal does. It does not see one that runs every instruction slowly, or a CPU quota that an idle standby does not reach.
Replicas learn of a slow standby after 8 to 18 s. Relays do not use the figure; [placement does](next-target.md#slow-hosts).
