#pragma once

#include <optional>

#include "core/time.h"

namespace vmesh::http {

// Holds one thread to a share of a core with short sleeps. Not thread-safe.
class CpuPacer {
 public:
  // Call it on that thread after each unit of work. Makes no system call if `cores` is at least 1.
  void pace_thread(double cores);

 private:
  std::optional<Duration> cpu_time_;  // At the last call, if that was paced.
  MonotonicTime resume_time_ = kDistantPast;
};

}  // namespace vmesh::http
