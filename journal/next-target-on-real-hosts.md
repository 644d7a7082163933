# A tenth of the next target, on real hosts

## Questions

A miniature of `next_target` fits on one machine, with 15 channels. 3,000 live channels on 240 nodes do not.

1. What does a channel cost that is on air and runs no encoder?
2. Do the starts, the raid and a zone's loss keep the promises, with a failover delay p99 of 2 s?

The first run collapsed because cold channels started their ladders. With that fixed, and an idle ladder at half the packets, do the same hosts carry it?
