#include "encoding/cpu_probe.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>

#include "system/system.h"

namespace vmesh::codec {
namespace {

// Spans several time slices, since a new thread gets its first one at once.
constexpr Duration kCpuDuration = 15ms;
// The result must reach the replicas well before a lease expires.
constexpr Duration kMaxDuration = 60ms;

double measure_cores() {
  const MonotonicTime start_time = MonotonicClock::now();
  const Duration start_cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  while (true) {
    const Duration cpu_duration = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
    const Duration duration = MonotonicClock::now() - start_time;
    if (cpu_duration >= kCpuDuration || duration >= kMaxDuration) {
      return std::min(1.0, to_seconds(cpu_duration) / to_seconds(duration));
    }
  }
}

}  // namespace

void CpuProbe::start_measurement() {
  if (is_running_.exchange(true)) return;
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), "vmesh-encoder");
    lower_thread_priority(kEncoderNiceIncrement);
    result_handler_({measure_cores()});
    is_running_ = false;
  });
}

}  // namespace vmesh::codec
