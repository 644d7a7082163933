# A tenth of the fleet, before and after the first changes

## Questions for real hosts

One 32-core machine cannot run 240 nodes with 300 channels at 30 frames/s and 118,000 viewers, and it has no real network between them.

1. Does `vmesh-bench fleet` start, load and check a fleet on real hosts? A run at full size costs twenty times as much, so its faults should show here.
2. What do the two cores, the cheap channel and the new relay protocol gain in `tenth_size`, against release 0.4.0 on the same hosts, and what binds next?
