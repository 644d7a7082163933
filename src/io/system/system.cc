#include "system/system.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <random>

namespace vmesh {

std::uint64_t generate_seed() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

std::int64_t read_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// On Linux the nice value belongs to the thread.
void lower_thread_priority(int nice_increment) {
  const auto thread_id = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, thread_id, getpriority(PRIO_PROCESS, thread_id) + nice_increment);
}

std::size_t fit_descriptor_share(std::size_t count, std::size_t divisor) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(count, limit.rlim_cur / divisor);
}

void retain_freed_memory() {
  constexpr int kMinMappedSize = 8 << 20;
  mallopt(M_MMAP_THRESHOLD, kMinMappedSize);
  mallopt(M_TRIM_THRESHOLD, 2 * kMinMappedSize);
}

std::uint64_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? raised_limit.rlim_cur : limit.rlim_cur;
}

}  // namespace vmesh
