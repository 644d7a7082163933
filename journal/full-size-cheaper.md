# The whole fleet, with cheaper channels and relays

## Questions

[A tenth](packets-between-hosts.md) now carries twice its surge, but it has misled before: the cost per host grows with the number of cabinets.

1. Does `full_size` still [collapse](full-size-sets.md) on the same 1,488 cores?
2. When its audience then doubles, does it shed and recover?
