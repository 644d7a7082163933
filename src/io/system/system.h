// Calls of the operating system that several hosts share. State machines use none of them.
#pragma once

#include <cstdint>
#include <ctime>

#include "core/time.h"

namespace vmesh {

// Returns 64 bits from the system's entropy source.
[[nodiscard]] std::uint64_t generate_seed();

[[nodiscard]] std::int64_t read_unix_time_ms();

// `clock` is CLOCK_PROCESS_CPUTIME_ID or CLOCK_THREAD_CPUTIME_ID.
[[nodiscard]] Duration read_cpu_time(clockid_t clock);

// Of the delivery core and the viewer threads. The log core keeps the nice value of the process.
inline constexpr int kDeliveryNiceIncrement = 8;
// Of encoders that have a cost. They yield to the log core, and viewers yield to them.
inline constexpr int kEncoderNiceIncrement = 3;

// Raises the nice value of the calling thread.
void lower_thread_priority(int nice_increment);

// Lets each heap keep up to 16 MiB for the next segments. Otherwise their pages are unmapped and
// faulted in again, which takes up to an eighth of a relay's CPU time.
void retain_freed_memory();

// Raises the soft RLIMIT_NOFILE, which child processes inherit, to the hard one. Returns the
// resulting limit.
std::uint64_t raise_descriptor_limit();

// Returns `count`, or the soft RLIMIT_NOFILE divided by `divisor` if that is lower. The shares of
// all ports leave descriptors for the node's files.
[[nodiscard]] std::size_t fit_descriptor_share(std::size_t count, std::size_t divisor);

}  // namespace vmesh
