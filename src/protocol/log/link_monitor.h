#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "core/ids.h"
#include "core/time.h"

namespace vmesh::log {

// Distinguishes packet loss from an outage, using one writer's heartbeats of the last second. A gap
// is a run of unanswered heartbeats between two answered ones: an outage causes one gap, packet
// loss causes many, and a slow or dead replica causes none. See journal/degraded-links.md.
class LinkMonitor {
 public:
  // The heartbeat goes to every replica.
  void record_heartbeat(MonotonicTime send_time);
  void record_reply(const NodeId& replica, MonotonicTime send_time, MonotonicTime now);

  [[nodiscard]] bool has_any_gap() const;
  [[nodiscard]] bool has_gap(const NodeId& replica) const;
  [[nodiscard]] bool is_lossy(const NodeId& replica) const;
  [[nodiscard]] bool is_silent(const NodeId& replica, MonotonicTime now) const;
  // Time since the replica last answered two consecutive heartbeats, or 0 if it never answered any.
  // Unlike gaps, this also shows a loss at which hardly any reply arrives.
  [[nodiscard]] Duration get_unstable_duration(const NodeId& replica, MonotonicTime now) const;
  // When a silent replica last answered again, or any replica for the first time.
  [[nodiscard]] MonotonicTime get_outage_end_time() const { return outage_end_time_; }

 private:
  using Replies = std::bitset<64>;  // Bit i is set if send_times_[i] was answered.

  struct Link {
    Replies replies;
    MonotonicTime reply_time = kDistantPast;
    MonotonicTime stable_time;
  };

  [[nodiscard]] static std::size_t count_gaps(const Link& link);

  std::deque<MonotonicTime> send_times_;  // Newest first.
  std::map<NodeId, Link> links_;
  MonotonicTime outage_end_time_ = kDistantPast;
};

}  // namespace vmesh::log
