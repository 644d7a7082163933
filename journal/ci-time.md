# The time of the full test run

It took 42 to 57 minutes on 32 cores. The goal is 25 on a fresh machine.

## Where it went

| Step, release 0.4.0 | Measured |
| --- | --- |
| A release build with the tests | 3,800 CPU seconds: tests 1,280, protocol 800, app 630. About 55% is parsing and template instantiation |
| One file under AddressSanitizer | 2.5 to 3 times its release time |
| 225 cluster tests on one build | About 12 to 20 s each, at 0.55 cores. They ran three times in sequence on seven workers, so about four of 32 cores were busy |

## Options

| Change | Gain by itself | Kept |
| --- | --- | --- |
| One pool of 22 workers for the cluster tests of all builds and the bug scripts | 767 tests in 536 s, beside other work; one build alone had taken 505 s on nine workers | Yes |
| Precompiled library headers | 64 to 53 CPU minutes for the release build, one run each. Half of a small file's time, and 15% of a large one's | Yes |
| clang-tidy at idle priority beside the other steps, with a cache keyed by its exact input | It leaves the critical path. Not timed alone | Yes |
| One CTest pool for the three builds, with the simulator's tests first | One tail instead of three. Not timed alone | Yes |
| No single-threaded unit tests under ThreadSanitizer | Six test programs fewer to build and run | Yes |
| The 39 expected failures move to `./run open-bugs` | They detected only a broken setup | Yes. It is one check fewer in each run |
| Clang for the sanitizer builds | 27 to 41% of the compile time of three files | No: it changes what the sanitizers check, and was not tried on the whole tree |
| `-O0` for tests | 28% on one test file, and nothing on a protocol file | No |

## Result

On f7dabeb with warm caches, the whole run took 886 s: lint and builds 118, unit tests 244, and real processes 523. With warm caches, release 0.4.0 had taken 36 minutes.

## What went wrong

- GCC 12 reports false `-Warray-bounds` errors in `std::string` with a precompiled header. That warning is now off; AddressSanitizer covers it at run time.
- ccache shares objects between checkouts only if they have the same precompiled header file, which GCC does not write reproducibly. The header must itself come from the cache, so `./run` sets ccache's options.
- The test of a deliberate defect searches seeds until one detects it, and every protocol change reshuffles them. `merge_keeps_names` moved to seed 206 (7 of 400 detect it), which takes over 15 minutes under AddressSanitizer. The search now uses eight threads, over the same seeds. It still took 463 s of ctest's limit of 900 s, with 4 of 400 seeds detecting it, so it starts at seed 201 and wraps around.
- Three of release 0.4.0's tests failed once at a load of 120 from compilers: two of browsers, and one of encoder overload. So no compiler runs beside the tests.
- A test that needs `VMESH_TEST_HOOKS` does not run on the release build. One of them was broken for an hour by the split of the cores, unseen.

`tests/bugs/` still has eight harnesses and its 220 scripts outside the full run. They found a placement regression of this redesign, so they should go only after it.

## A race that showed only on another machine

A run of fae409b failed 3 of 770 process tests, with a ThreadSanitizer report inside libcrypto, after two local runs had passed. Each core has a handshake thread, and both share the datagram context.
OpenSSL decodes the authority's extensions at their first use, and publishes them with an atomic flag in code that is not instrumented. So the report needs both cores' first handshakes at the same instant.

A unit test with two threads and fresh credentials gave it in 10 runs of 10. Verifying the certificate with that context at its load, before it is shared, gave 0 of 200.
A suppression of libcrypto would also have hidden two threads on one session, so none was added.

## Eight cores and 90 minutes

The tests had run only on 32 cores. On eight, the release build alone took 14 minutes beside other work, and the whole run was estimated at over 90.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| clang-tidy 22, which does not match inside system headers | 17.2 to 6.3 s on one large file | Yes. Fourteen checks that are new since version 14 are off, and `bugprone-unused-return-value` ignores Asio's error codes, as it did. The others found 19 small things |
| A precompiled header for clang-tidy | 6.3 to 5.8 s | No |
| Clang 22 for the sanitizer builds | 14 minutes for ASan beside other work. GCC was not timed again | Yes. It needed one comparison rewritten, and no test changed. Its precompiled headers name their directory, so checkouts do not share those objects |
| The searches for deliberate defects in an optimized program | A seed takes 1.1 s instead of 5.6 | Yes. The same seeds must show the same promises, but no sanitizer watches the defective code |
| Unit tests beside the process tests | None on a fresh machine, where clang-tidy already fills the idle time | No |

With warm caches, builds took 2.5 minutes and 5,062 unit tests 17, beside one other job. The 932 process tests took 32 minutes on six workers, with the spare CPU time in use.
Cold builds add about 25 minutes, so a fresh machine should take about 75; that run was not made whole. The goal of 25 minutes was set for 32 cores, and was not timed again.
