# The whole fleet, with delivery sets and the overload manager

## Questions

[A tenth of the fleet](overload-on-real-hosts.md) carries the surge on six cores per host. It cannot show what grows with the fleet itself.

1. Does `full_size` still collapse in the surge, as [release 0.4.0 did](full-size-0.4.0.md) on 1,728 cores?
2. What binds at 2,400 nodes and not at 240: the hot channel's tree, the number of peers, or the control plane?
