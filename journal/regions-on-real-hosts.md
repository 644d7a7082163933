# One region for the fleet, on real hosts

## Questions

[The first runs at a tenth of the fleet](tenth-size.md) tried no region and a region per cabinet. One machine cannot run 240 nodes with 118,000 viewers, and it has no kernel path between hosts.

1. Does one region for the fleet, which serves a cold channel from two nodes, relieve the hosts?
2. Which functions use a server's CPU at the peak, in the kernel too?
