#pragma once

#include "core/time.h"

namespace vmesh::http {

// Divides a worker's time between connections that play and those that do not yet. Time slices
// cannot do that under a CPU quota, which stops the thread within each of them. Not thread-safe.
class TimeDivider {
 public:
  struct Iteration {
    Duration active_time{};
    Duration playing_time{};        // The part of active_time for connections that play.
    double join_share = 0;          // See ViewerLimits.
    bool has_playing_work = false;  // Left for the next iteration.
  };

  void record_iteration(const Iteration& iteration);
  [[nodiscard]] bool may_run_joins() const { return credit_ >= Duration::zero(); }
  // True while joins that have work are so far below their share that segments wait for them.
  [[nodiscard]] bool are_joins_behind() const;

 private:
  Duration credit_{};
};

}  // namespace vmesh::http
