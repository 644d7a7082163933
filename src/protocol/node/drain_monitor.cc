#include "node/drain_monitor.h"

#include <utility>

namespace vmesh::node {
namespace {

constexpr Duration kStopTimeout = 5s;
// Within one segment, every viewer reloads its playlist and every peer renews its subscription.
constexpr Duration kClientMigrationDuration = 2500ms;
// Lets the last releases and errors leave the sockets.
constexpr Duration kFlushDuration = 200ms;

}  // namespace

void DrainMonitor::begin_stop() {
  if (context_.is_stopping()) return;
  context_.begin_stop();
  const MonotonicTime now = context_.get_time();
  const bool has_clients = now - client_time_ < kClientMigrationDuration;
  earliest_exit_time_ = has_clients ? now + kClientMigrationDuration : now;
  latest_exit_time_ = now + kStopTimeout;
}

void DrainMonitor::handle_tick(bool has_leases) {
  const MonotonicTime now = context_.get_time();
  const bool is_draining = context_.is_draining();
  if (std::exchange(was_draining_, is_draining) != is_draining) {
    context_.report({.name = is_draining ? "drain_started" : "drain_cancelled"});
  }
  if (!is_draining || has_leases) {
    drained_time_.reset();
  } else if (!drained_time_) {
    drained_time_ = now;
    context_.report({.name = "drain_finished"});
  }
  if (!context_.is_stopping() || can_exit_) return;
  can_exit_ = drained_time_ && now >= *drained_time_ + kFlushDuration && now >= earliest_exit_time_;
  if (can_exit_ || now < latest_exit_time_) return;
  can_exit_ = true;
  context_.report({.severity = Severity::kWarning, .name = "drain_timed_out"});
}

}  // namespace vmesh::node
