# HTTPS without AVX-512

## Problem and roofline

On Zen 3 (family 25, model 1: VAES and VPCLMULQDQ, no AVX-512, 512 KiB of L2), the node used OpenSSL's cipher and reached 1.5 to 1.6 times
nginx. A profile of its 0.70 CPU s/GB gave 44% to the kernel (12 points of that to the copy), 39% to libcrypto, 9% to `memmove` and 4% to libssl.
The fastest available cipher takes 0.195 s/GB and the kernel about 0.25, so the roofline is 0.445 s/GB, or 6,000 viewers per core.

Unless stated, figures are from otherwise idle 32-vCPU guests with that CPU, a fresh one for each table.

## Two defects of the comparison

**Responses used BBR, not CUBIC.** A profile of nginx contained `bbr_min_tso_segs`. The script set the algorithm on the route of 127.0.0.0/8, but
responses go to 127.0.0.1, which has its own route. `TCP_CONGESTION` on a test connection confirmed CUBIC at the client and BBR at the server.
Both servers had BBR, so the earlier comparisons were fair but mislabelled. The unchanged node, in one guest:

| Algorithm | vmesh, viewers per core | nginx | Ratio of medians |
| --- | --- | --- | --- |
| BBR | 3707, 3689, 3710 | 2438, 2496, 1579 | 1.52 |
| CUBIC | 4134, 4252, 4032 | 2528, 2400, 2032 | 1.72 |

So about 0.2 of the improvement in the published ratio is this correction, and no gain of the product.

**nginx was not fully tuned.** Packet count turned out to matter for the node, which raised the question for nginx. It makes one `write` per record
whatever `ssl_buffer_size` is, and so one packet. `tcp_nodelay off` lets the kernel merge them.

| nginx buffers | `tcp_nodelay on` | `off` | `off`, another guest |
| --- | --- | --- | --- |
| 16k | 2257, 2196, 2428, 2032 | | 3102, 3013, 3333 |
| 32k | | | 3256, 3579, 3517 |
| 64k | 2075, 2277, 2099, 2167 | 2953, 3172, 3200, 3315 | 3558, 3442, 3597 |
| 128k | 2406, 2156, 1788, 2299 | | 2967, 3018, 3636 |
| 256k | 1830, 1902, 1932, 1873 | 2192, 2374, 2325, 2346 | |
| 16k records, 128k reads | 2124, 2578, 2163, 2245 | | |

That is 1.45 times faster, but only because a record is smaller than loopback's segment size. At an MTU of 1,500 it gave 2207, 2180, 1917 against
1303, 2473, 2371 with `tcp_nodelay on`. With 8 connections it was 24% busy, where the others were saturated, presumably waiting for delayed
acknowledgements. The benchmark now runs both settings, and takes `--mtu`.

## Cipher

AES-128-GCM on 16 KiB in L1, GB/s, three runs in each of two guests:

| Debian 12 library | First guest | Second guest |
| --- | --- | --- |
| libgcrypt 1.10.1 | 4.84, 4.36, 3.39 | 5.14, 5.14, 5.13 |
| intel-ipsec-mb 1.3, AVX code | 4.42, 4.46, 4.49 | 4.52, 4.52, 4.52 |
| The same, SSE | 4.33, 4.43, 4.46 | 4.47, 4.48, 4.49 |
| The same, AVX2 | 4.14, 4.10, 4.14 | 4.17, 4.18, 4.18 |
| BoringSSL of Android 13 | 4.12, 4.13, 4.14 | 4.17, 4.16, 4.17 |
| OpenSSL 3.0 | 3.26, 2.86, 3.37 | 3.26, 4.04, 4.03 |
| wolfSSL 5.5.4, one run | 0.12 | 0.14 |

The library's own choice for this CPU, the AVX2 code, is the slowest of intel-ipsec-mb. By their sources, 256-bit GCM arrives in intel-ipsec-mb 1.5, and
256-bit GHASH in libgcrypt 1.11. Debian 12 has neither, and backports were not among the package sources, so they were not measured. The kernel has
`gcm-vaes-avx2`, but the development guest's kernel exposes it through neither kTLS nor `AF_ALG`.

libgcrypt is selected with VAES and without AVX-512. CPUs without VAES were not measured, and keep OpenSSL.

## Each change by itself

Alternating runs of 1 s spread by 8%, more than most effects. So a temporary patch read its variant from shared memory, and the script switched it every 100 ms
within one verified load, in random order. The gain is the quotient of CPU time per byte within a round: median, and quartiles. 25 rounds, against 128 KiB
batches with intel-ipsec-mb's AVX2 code behind the provider, at 0.640 s/GB:

| Variant | Gain | Kept |
| --- | --- | --- |
| OpenSSL's cipher, behind the provider | 0.99 (0.94-1.05) | |
| intel-ipsec-mb, AVX code; SSE code | 1.05 (0.99-1.13); 1.04 (0.98-1.11) | |
| libgcrypt | 1.08 (1.02-1.15) | Yes |
| Encrypt directly into the batch | 1.04 (1.00-1.09) | Yes |
| Both | 1.12 (1.08-1.19) | |
| Copy records in 2 KiB pieces, to avoid `rep movsb` | 1.00 (0.94-1.08) | |
| Align the plaintext | 0.99 (0.94-1.04) | |
| Batch of 60 KiB; 120 KiB; 240 KiB | 1.01 (0.98-1.05); 1.02 (0.98-1.11); 1.06 (1.00-1.12) | 254 KiB |
| Batch of exactly two packets | 1.06 (0.99-1.09) | As four packets |
| `TCP_CORK` during a response | 1.06 (0.98-1.11) | |
| Query the socket's room less often | 1.01 (0.94-1.06) | |

128 KiB of plaintext is two packets of 65,483 bytes and a third of 282. A batch of 254 KiB fits four offloaded packets at either MTU. `TCP_NOTSENT_LOWAT` was twice
the batch; the session now subtracts `SIOCOUTQNSD` instead, so 2,000 stalled viewers hold the same kernel memory as before (133,666 pages against 131,736).

With the three changes in place, 40 to 60 rounds:

| Variant | Gain |
| --- | --- |
| Copy into the batch again | 0.95 (0.91-1.01) |
| Batch of 128 KiB; 127 KiB; 190 KiB | 0.95 (0.85-1.01); 0.98 (0.91-1.06); 0.99 (0.94-1.07) |
| `TCP_CORK` | 0.98 (0.91-1.03) |
| Prefetch the next record between slices of 1 KiB; of 4 KiB | 0.96 (0.93-1.06); 0.98 (0.94-1.06) |
| Pad records to 64 bytes, so that the kernel's copy is aligned | 0.99 (0.95-1.05) |

One `send` per record under `TCP_CORK`, which needs no batch, was tried only in alternating runs under BBR: 3627, 3775, 3417 against 3738, 3881, 3530.

Not built: `MSG_ZEROCOPY`, which loopback turns into a copy; `sendfile` from a reused ring of ciphertext, since a local receiver still refers to the pages after it has
acknowledged them; huge pages for the batch; and a record layer of our own, which would save the last copy and most per-connection memory, but would manage nonces outside the TLS library.

## Encrypting into the batch

OpenSSL encrypts in its own buffer and then hands that to the BIO. The provider now writes the ciphertext to the batch instead, and leaves plaintext in OpenSSL's buffer.
That would leak if OpenSSL ever copied the record before writing it. So the batch accepts only a write from the very address that the provider bypassed, drops anything else,
and ends the session. A test inserts a buffering BIO to prove it.

## Bugs on the way

- **Keys were confused.** The counter of key ids was a static variable in a function template, so encryption and decryption each had one, and the thread's engine took one key
  for another with the same id. Two of 66 HTTP tests failed with a bad record MAC; printing the ids showed the duplicates. A test now alternates keys against OpenSSL's cipher.
- **An abandoned message corrupted the next one in libgcrypt**, on another connection of the thread. The test with the buffering BIO found it, as a failed handshake in its next
  iteration. A new key and nonce do not clear that state; `gcry_cipher_reset` does.
- **`std::ranges::copy` made the fallback path 60% slower**: 0.955 s/GB against 0.616, and 0.601 against 0.577 with `string_view::copy`. Only the run that disabled the
  redirection showed it. It would have hit every CPU without VAES.

## Result

| Guest | Ratio to nginx | To `tcp_nodelay off` | At MTU 1,500, to the better one |
| --- | --- | --- | --- |
| Zen 3, before | 1.72 | | |
| Zen 3, after, before the fix of the slow copy | 1.94 | 1.30 | |
| Zen 3, after; two guests | 2.05, 2.01 | 1.42, 1.35 | 2.00, 2.14 |
| Zen 5 with AVX-512, busy, before; three single runs | 1.59, 1.69, 1.95 | 1.25, 1.21, 1.47 | |
| Zen 5, after, alternating with those | 2.79, 2.39, 2.09 | 2.01, 1.72, 1.84 | |
| Zen 5, after; five runs | 2.59 | 2.02 | 3.10 |

On Zen 3 the goal of 2 is met without a margin at Ethernet's MTU. **Against Nagle's algorithm at loopback's MTU it is missed**, and even the roofline would give only 1.8.
The remaining profile is 46% kernel, 35% cipher, and 6% OpenSSL's copy of the plaintext.
