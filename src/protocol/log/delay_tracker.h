#pragma once

#include <deque>
#include <vector>

#include "log/reconciler.h"

namespace vmesh::log {

// Measures Statistics::segment_delay at one replica. Both ends use
// this node's clock, and a takeover counts toward the segment that it delays.
class DelayTracker {
 public:
  DelayTracker(Context& context, const ReplicaLogs& logs)
      : context_(context), logs_(logs), next_sequences_(logs.size()) {}

  void observe_logs();
  // Excludes paused renditions.
  [[nodiscard]] std::size_t count_stalled_renditions() const;

 private:
  struct InputEnd {
    Sequence sequence = 0;
    MonotonicTime time;
  };

  Context& context_;
  const ReplicaLogs& logs_;
  std::vector<Sequence> next_sequences_;  // By log number, at the last observe_logs.
  std::deque<InputEnd> input_ends_;       // The commit of each recent segment's last frame.
};

}  // namespace vmesh::log
