# Batched sends of playlists

## Problem

Playlists reached 1.35 to 1.5 times nginx, against a goal of 1.5. A request already cost one `recv` and one `send`, with no `EAGAIN` and no timer. On Zen 3 the kernel took 91% of the
time, and 24% was the unlock that ends a wake-up of the client. io_uring had been [rejected on paper](https-delivery.md#playlists) as worth 9% at most.

## Options

The method is that of [https-without-avx512.md](https-without-avx512.md#each-change-by-itself): 40 rounds within one load, on an idle Zen 3 guest. Gain as median and quartiles:

| Prototype | Gain |
| --- | --- |
| Sends of one iteration through io_uring | 1.15 (1.09-1.22) |
| Reads through io_uring, after epoll | 1.03 (0.98-1.10) |
| Both | 1.19 (1.15-1.30) |
| Raw system calls, without glibc's cancellation points | 1.00 (0.92-1.09) |
| Read the clock at every 16th connection | 0.99 (0.93-1.10) |
| Respond in the iteration that read the request | 1.03 (0.94-1.10) |

The estimate was wrong: sends alone give more than the profile attributes to system call entry. The guess was that a tight loop finds the client still awake, and that a loop of
plain `send` calls would then do as well. It does not, and the cause remains unknown:

| As built, against no batch | Gain |
| --- | --- |
| io_uring, up to 128 entries | 1.16 (1.09-1.23) |
| io_uring, up to 32 entries | 1.13 (1.06-1.22) |
| The same batch as a loop of `send` | 1.04 (1.00-1.09) |

## Choice

Only sends use io_uring. With `MSG_DONTWAIT` each completes within the submission, so no request outlives the call, and epoll stays the only event loop. The fallback for
containers that forbid io_uring is a four-line loop. Batched reads would need a buffer per request, for 3%. A thread opens its ring at its first batch of four, so an idle node has none.
Small HTTPS responses use the batch too; that was not timed.

| Guest | vmesh, requests per CPU second | nginx | Ratio of medians |
| --- | --- | --- | --- |
| Zen 3, before | 81246, 88404, 84547, 98105, 87808 | 65400, 58306, 61049, 68507, 61725 | 1.42 |
| Another Zen 3, after | 94767, 107176, 101078, 111804 | 55620, 61758, 59796, 61402 | 1.72 |
| Zen 5, busy, after | 85978, 105164, 96087, 102871, 105360 | 79957, 82537, 66591, 76105, 74060 | 1.35 |

On that busy Zen 5 guest, alternating series of two runs gave 1.33, 1.45, 1.13 before and 1.36, 1.53, 1.20 after. **The goal is met on Zen 3, and missed there.**
