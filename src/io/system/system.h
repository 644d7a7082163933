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

struct SchedulerTimes {
  Duration run_time{};
  Duration wait_time{};  // Runnable, but preempted or throttled.
};
// Returns the totals of the calling thread, which are 0 on a kernel without CONFIG_SCHED_INFO.
[[nodiscard]] SchedulerTimes read_scheduler_times();

// Raises the nice value of the calling thread.
void lower_thread_priority(int nice_increment);

// Raises the soft RLIMIT_NOFILE, which child processes inherit, to the hard one. Returns the
// resulting limit.
std::uint64_t raise_descriptor_limit();

}  // namespace vmesh
