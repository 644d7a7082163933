#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "core/ids.h"
#include "core/time.h"

namespace vmesh::log {

// Distinguishes packet loss from an outage, using one writer's heartbeats of the last second. A gap
// is a run of unanswered heartbeats between two answered ones: an outage causes one gap, packet
// loss causes many, and a slow or dead replica causes none. See journal/packet-loss.md.
class LossDetector {
 public:
  // The heartbeat goes to every replica.
  void record_heartbeat(MonotonicTime send_time);
  // Ignores a `send_time` that is not in the window.
  void record_reply(const NodeId& replica, MonotonicTime send_time);

  [[nodiscard]] bool has_any_gap() const;
  [[nodiscard]] bool is_lossy(const NodeId& replica) const;

 private:
  using Replies = std::bitset<64>;  // Bit i is set if send_times_[i] was answered.

  [[nodiscard]] static std::size_t count_gaps(const Replies& replies);

  std::deque<MonotonicTime> send_times_;  // Newest first.
  std::map<NodeId, Replies> replies_;
};

}  // namespace vmesh::log
