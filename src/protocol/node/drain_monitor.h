#pragma once

#include <algorithm>
#include <optional>

#include "runtime/context.h"

namespace vmesh::node {

// Tracks a node's drain, and decides when a stopping node may exit. Each state machine hands over
// its own work while Context::is_draining.
class DrainMonitor {
 public:
  explicit DrainMonitor(Context& context) : context_(context) {}

  // Records that a viewer or a peer depended on this node at `time`.
  void record_client_activity(MonotonicTime time) { client_time_ = std::max(client_time_, time); }
  void begin_stop();
  // `has_leases`: the node is a primary or an ingest node.
  void handle_tick(bool has_leases);

  [[nodiscard]] bool is_drained() const { return drained_time_.has_value(); }
  // True at most 5 s after begin_stop.
  [[nodiscard]] bool can_exit() const { return can_exit_; }

 private:
  Context& context_;
  bool was_draining_ = false;
  bool can_exit_ = false;
  MonotonicTime client_time_ = kDistantPast;
  MonotonicTime earliest_exit_time_;
  MonotonicTime latest_exit_time_;
  std::optional<MonotonicTime> drained_time_;
};

}  // namespace vmesh::node
