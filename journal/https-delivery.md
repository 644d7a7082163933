# HTTPS delivery

## Problem and roofline

Browsers require HTTPS, and nginx spends 1.0 to 1.5 CPU seconds per GB on it, against 0.2 over plain HTTP. Ciphertext differs
per viewer, so without kernel TLS each byte is encrypted once and copied into the socket once. On this machine a copying send
costs 0.25 s/GB and the fastest cipher 0.10, so the floor is about 0.35 s/GB: 7,600 viewers per core at 750 KB every 2 s.

All figures are from `tools/delivery_benchmark.py` on a shared 32-vCPU AMD EPYC guest, over loopback. Other work ran at the same
time, often two more of these benchmarks, and repeats drifted by up to 30%. Compare ratios, not rows. These runs used BBR by mistake, and lack nginx's
best setting for loopback: [https-without-avx512.md](https-without-avx512.md) corrects both.

## Cipher

AES-128-GCM on 16 KiB, GB per CPU second, three runs:

| Debian 12 library | GB/s |
| --- | --- |
| intel-ipsec-mb 1.3 (VAES, AVX-512) | 8.7, 11.2, 10.3 |
| libgcrypt 1.10 | 2.7, 3.3, 4.2 |
| GnuTLS 3.7 | 2.5, 2.3, 3.9 |
| OpenSSL 3.0 | 1.9, 2.4, 2.8 |
| Nettle | 1.4, 1.4, 1.7 |

wolfSSL and BoringSSL were not measured, and Debian 12 has no isa-l_crypto. OpenSSL keeps the handshake and the record layer, and
a provider, its supported extension point, forwards one cipher to intel-ipsec-mb. The provider has a library context of its own,
so nothing else in the process uses it. Other CPUs and architectures use OpenSSL's cipher. The load generator and the tests
decrypt with OpenSSL's cipher, so they check the provider independently.

## Each change by itself

Each row removes or varies one thing, through a temporary patch. nginx had 256k buffers.

| HTTPS variant | vmesh, viewers per core | nginx, alternating | Ratio of medians |
| --- | --- | --- | --- |
| As committed: 128 KiB of records per send | 4814, 4785, 5553 | 1759, 1699, 1745 | 2.76 |
| OpenSSL's AES-GCM | 3084, 2689, 2935 | 1845, 1918, 1619 | 1.59 |
| 16 KiB per send, still with the query for room | 3107, 2404, 2757 | 1683, 1694, 1462 | 1.64 |
| 64 KiB per send | 5561, 6262, 6185 | 2019, 2243, 2254 | 2.76 |

The cipher and the batching each give about 1.7x, and neither reaches 2x alone. 64 and 128 KiB tie.

| Plain HTTP variant | vmesh | nginx | Ratio of medians |
| --- | --- | --- | --- |
| As committed: `sendfile` from huge pages | 12547, 13074, 12851 | 14187, 12583, 12254 | 1.02 |
| `sendfile` from small pages | 9494, 10432, 10363 | 12687, 12016, 12546 | 0.83 |
| Copying send | 9506, 10827, 12534 | 12740, 14054, 14300 | 0.77 |

The copy was expected to reach a quarter of nginx, as it had under wrk. Under this load generator it reaches three quarters, and
a memory file gains almost nothing without huge pages. Segments are therefore packed into 4 MiB files that `MADV_COLLAPSE`
converts. A file is never overwritten, since sockets still refer to its pages after `sendfile` returns.

## Tuning nginx

The first comparison flattered vmesh: 256k, taken from an earlier prototype, is not nginx's best buffer size.

| `ssl_buffer_size` and `output_buffers` | nginx | vmesh, alternating | Ratio of medians |
| --- | --- | --- | --- |
| 16k | 1727, 1914, 1873 | 4571, 5150, 5131 | 2.74 |
| 64k | 2265, 1950, 2854 | 4442, 4677, 4912 | 2.06 |
| 64k, with no other run of this benchmark | 2655, 2671, 2623, 2711, 2676 | 5839, 6550, 5515, 6652, 6421 | 2.40 |
| 128k | 1998, 2175, 1669 | 5195, 5034, 4986 | 2.52 |
| 1m | 2386, 1577, 2738 | 5046, 6228, 6445 | 2.61 |

The benchmark now defaults to 64k.

## Memory

A batch that the socket refuses must be kept, because its record numbers are spent: up to 128 KiB per slow viewer. So a session
first asks with `poll` and `SO_MEMINFO` how much fits, and `TCP_NOTSENT_LOWAT` at twice the batch size ensures that a writable
socket has room below that limit too. With 2,000 clients, the node's anonymous memory grew by 17.9 KiB per idle connection, and
18.0 KiB once each had requested a segment and stopped reading. The kernel then held 251 KB per connection.

## Handshakes

The first result was 389 full and 375 resumed handshakes per second, and nginx had the same. The profile showed generic big-number
code: the machine's OpenSSL configuration lists P-384 first, so the load generator sent that key share. It now offers X25519, as
browsers do, and both servers reach about 2,000. Resumption saves only about 10%, because it still exchanges keys. Handshakes are
not optimized: 29,000 joins per second need about 15 cores across the fleet for each connection that a join opens.

## Not done

- In a profile that included connection setup, `memmove` took 11% and the cipher 12%. OpenSSL copies plaintext into its record
  buffer, and the session copies records into the batch. OpenSSL 3.0 has no interface that avoids either copy.
- This benchmark has neither real-time viewers nor uneven popularity; [a whole node](viewer-thread-scheduling.md) has both.

## Returning memory

A worker kept a slot for every connection of its peak, and glibc returns only the end of a heap. Anonymous memory above the idle node, with 9,000 connections that
close in random order:

| MiB | At the peak | With 10% left | With none |
| --- | --- | --- | --- |
| HTTP, before | 2.8 | 2.9 | 2.9 |
| HTTP, contiguous connections and `malloc_trim` | 2.8 | -0.2 | -0.4 |
| HTTPS, before | 158 | 158 | 158 |
| HTTPS, after | 158 | 49 | 0.7 |

The two changes were not measured separately. A heap allocation per connection was rejected on paper: 12 fit a page, so a random tenth keeps three quarters of the
pages. Connections therefore move into the gaps. OpenSSL's state cannot move, and the pages that it shares with closed sessions are why 31% remains instead of 10%.

A viewer costs 18 KiB, as in nginx. The 49 to 65 KiB reported earlier divided all memory by the viewers. A whole node has 193 to 222 MiB, of which viewers take 88. The rest
fits the segment cache, which holds 16 s of the 20 renditions that the probes watch. It does not grow with viewers, `cache_mib` bounds it, and it was left alone.

## Playlists

Alternating runs on a VM gave ratios from 1.02 to 1.86 for one build, because the host's speed changes within seconds. To compare builds, both servers ran at the same time on
one core, so that they share the drift. Twelve runs each, cumulative:

| Change | Ratio to nginx, median (range) |
| --- | --- |
| One `recv` and one `sendmsg` per connection in turn | 1.32 (1.26-1.43) |
| Read a batch of requests, then send their responses | 1.38 (1.24-1.42) |
| `send` of one buffer instead of `sendmsg` of two | 1.41 (1.33-1.51) |

In the benchmark's own method, alternating with the build before these changes: 1.35, 1.35, 1.41 against 1.30, 1.23, 1.25. One longer run gave 1.50.
HTTPS had 2.30, 2.24, 2.59 against 2.06, 2.43, 1.99, and plain HTTP 1.00, 1.07, 1.00 against 1.02, 0.98, 1.15.

**The goal of 1.5 with a margin is missed.** The kernel takes 88% of the time and `send` alone 74%. Of all time, 45% is the loopback client's receive path and wake-up, which nginx pays
too. Without any user time the ratio would be about 1.6. Steering that work to other cores gave 1.45. io_uring could save the system call entries, descriptor lookups and epoll, about 9% in the
profile. It was not built, since containers often forbid it and both loops would have to be kept.

The benchmark itself had stopped starting when etcd got mutual TLS: its loopback route lacked a source address, so each member connected from its peer's address.

## The ratio depends on the CPU

A repeat at 619e9eb, on an otherwise idle 32-vCPU guest after each failover run, was expected to confirm 2.0 to 2.6. It gave 1.6:

| Series | vmesh, viewers per core | nginx, alternating | Ratio of medians |
| --- | --- | --- | --- |
| 1 | 3866, 3460, 3698 | 2544, 2255, 2385 | 1.55 |
| 2 | 3407, 3647, 3747 | 2221, 2237, 2438 | 1.63 |
| 3 | 3830, 3746, 3968 | 2250, 2386, 2543 | 1.61 |

The candidates were a regression from pacing and time slices, or the cipher: 1.59 is the ratio with OpenSSL's AES-GCM above. That run recorded VAES, but
not AVX-512, which the provider also needs. So a second guest alternated 619e9eb with 62c5ea8, which predates pacing and had measured 2.40. Its CPU (family 25,
model 1) has VAES and no AVX-512, so both builds link intel-ipsec-mb and neither uses it.

| Commit | vmesh, viewers per core | nginx, alternating | Ratio of medians |
| --- | --- | --- | --- |
| 62c5ea8 | 2826, 3203, 3706 | 1949, 2015, 2152 | 1.59 |
| 619e9eb | 2527, 2244, 3400 | 1545, 1529, 2343 | 1.64 |
| 62c5ea8 | 2751, 3437, 3713 | 1482, 1996, 2362 | 1.72 |
| 619e9eb | 3242, 3519, 3324 | 2193, 2159, 2058 | 1.54 |
| 62c5ea8 | 3639, 3806, 4109 | 2444, 2355, 2382 | 1.60 |
| 619e9eb | 3482, 3542, 2974 | 2254, 2354, 2189 | 1.54 |

The old commit has 1.6 here too, so the drop comes from the machine. The median ratio of 619e9eb is 4% lower, with overlapping ranges; a small cost of pacing is not
excluded. The first guest probably had the same CPU. **The goal of 2 is missed without AVX-512.** A cipher that uses VAES on 256-bit registers was not tried.

[https-without-avx512.md](https-without-avx512.md), [playlist-sends.md](playlist-sends.md) and [viewer-memory.md](viewer-memory.md) continue.
