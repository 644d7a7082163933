# The overload manager and delivery sets on real hosts

## Questions

One machine cannot run 240 nodes with 118,000 viewers. A run at full size costs twenty times as much as `tenth_size_overload`, so its faults should show there first.

1. Do four cores per host, a tenth of the goal's 1,000, carry the brief's surge?
2. When the audience then doubles, do the hosts shed and recover, or collapse as [before](tenth-size.md)?
