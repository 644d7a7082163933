# Memory per viewer

## Problem

A node of `whole_node` had 42 KiB of anonymous memory per viewer, against a goal of 32. A connection took 17.6 KiB. The rest matched the segment cache: 16 s of 7 MB/s.

## Connections

A program that traced OpenSSL's allocations found 13.5 KiB per established session: 7.5 for the `SSL` structure, 1.9 for two cipher states, 0.9 for the session and 3.2 in small objects.
Only the cipher states can shrink through a public interface. The provider's were larger still, since they held intel-ipsec-mb's expanded key and hash powers.

A state now holds only the 16-byte key. Each thread has one engine, which expands the key when the connection or direction changes.

| | Before | After |
| --- | --- | --- |
| KiB per idle connection, of 9,000 | 17.6 | 15.5 |
| KiB per viewer that stopped reading a segment, of 2,000 | 18.0 | 15.2 |

Expanding the key for every record, far more often than needed, changed the CPU time per byte by a factor of 0.99 (quartiles 0.92-1.03). The cost for small responses was not measured.
The engine keeps the key of a closed connection until the thread's next message.

## Cache

The idle timeout of 16 s covered a whole playlist of six segments. But a player starts at the third newest, at most 6 s old, and every request restarts the timeout. It is now 8 s.
The cost is one more fetch from upstream for a viewer that is over 8 s behind every other viewer of the node; its effect on traffic between cabinets was not measured.

## Result

`whole_node` on an otherwise idle Zen 3 guest, alternating. "After" also has the changes of [https-without-avx512.md](https-without-avx512.md) and [playlist-sends.md](playlist-sends.md).

| | Before | After |
| --- | --- | --- |
| MiB per node | 211, 193, 215 | 154, 159, 157 |
| KiB per viewer | 43.2, 39.6, 44.0 | 31.6, 32.5, 32.1 |
| Cores per node for viewers | 1.74, 1.78, 1.73 | 1.46, 1.50, 1.48 |
| p99.9 of segments, ms | 2503, 5751, 2454 | 1860, 2095, 2313 |
| Violations | 0, 3212, 0 | 0, 0, 0 |

The hypervisor withheld 88 CPU seconds around the failed run, and at most 5 around the others. By the figures above, connections account for 10 MiB of the saving, and the cache for the rest.
**The goal is reached but not beaten.** A timeout of 7 s should save another 1.4 KiB, and was not tried.

A first attempt to time the two changes separately was useless. At a load average of 100 to 190, one run each of the parent, the connection change and both had 85, 4,676 and 12,062
violations, and peaks of 189-224, 256-288 and 230-240 MiB per node. That looked like a regression; the idle guest showed none.
