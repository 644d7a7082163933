#pragma once

#include "runtime/inputs.h"

namespace vmesh::delivery {

// Finds the CPU time that the viewer threads may use without starving the log core. Thread
// priorities cannot do that under a CPU quota, which stops all threads once any have used it up.
// See journal/overload-controller.md.
class CpuLimiter {
 public:
  static constexpr double kUnlimitedCores = 1024;

  // `log_delay` is the standing delay of the log core's messages.
  void add_sample(MonotonicTime now, const ResourceSample& sample, Duration log_delay);
  [[nodiscard]] double get_limit_cores() const { return limit_cores_; }

 private:
  double limit_cores_ = kUnlimitedCores;
  int increase_count_ = 0;  // Since the last decrease.
  MonotonicTime previous_time_ = kDistantPast;
  Duration previous_delay_{};
  ResourceSample previous_sample_;
};

}  // namespace vmesh::delivery
