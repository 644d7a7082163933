#include "http/cpu_pacer.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "system/system.h"

namespace vmesh::http {
namespace {

constexpr Duration kBurstDuration = 10ms;  // Shorter than the period of a quota.
constexpr Duration kMinSleepDuration = 5ms;

}  // namespace

void CpuPacer::pace_thread(double cores) {
  if (cores >= 1) return cpu_time_.reset();
  const Duration cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  const Duration work = cpu_time - std::exchange(cpu_time_, cpu_time).value_or(cpu_time);
  const MonotonicTime now = MonotonicClock::now();
  resume_time_ =
      std::max(resume_time_, now - kBurstDuration) + from_seconds(to_seconds(work) / cores);
  if (resume_time_ - now >= kMinSleepDuration) std::this_thread::sleep_until(resume_time_);
}

}  // namespace vmesh::http
