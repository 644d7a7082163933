#pragma once

#include <deque>
#include <map>
#include <utility>

#include "runtime/context.h"

namespace vmesh::log {

// Decides whether the holder of one epoch gives its lease away. A move needs a lag above the budget
// that is not shrinking, and a measurably better node. The budget is the lease duration, so an
// outage that the lease survives stays within it.
//
// Each move raises a penalty, which passes to the successor and decays. A move must gain more than
// the penalty, so a delay that follows the lease soon stops moving it.
class MovePolicy {
 public:
  // `penalty` is Grant::move_penalty.
  MovePolicy(const Context& context, ChannelId channel_id, Duration penalty)
      : context_(context), channel_id_(channel_id), penalty_(penalty) {}

  // Call at each tick. `network_lag` is how long the oldest late record has been in transit, and
  // `backlog` the media time of the committed input that has no output yet. The lag is the larger.
  void record_lag(Duration network_lag, Duration backlog = {});
  void handle_heartbeat_reply(const NodeId& replica, const pb::Heartbeat::Lease& lease);

  // True if the lag has been above the budget for `period`, and is no lower than in its first half.
  [[nodiscard]] bool is_lagging(Duration period) const;
  [[nodiscard]] bool is_worth_moving(Duration gain) const { return gain > get_penalty(); }
  // True if a node whose links have `alternative_delay` should take over, which requires that the
  // network has used half of the budget. No node counts as better than the replicas' own links.
  [[nodiscard]] bool should_leave_link(Duration alternative_delay = {}) const;

  [[nodiscard]] Duration get_penalty() const;
  // Counts a move that did not solve its problem, or that is about to happen.
  void raise_penalty();

 private:
  // Requires a lag above the budget.
  [[nodiscard]] bool awaits_reports() const;
  [[nodiscard]] pb::Membership get_voters() const;
  // Exceeds every delay until a quorum has reported one.
  [[nodiscard]] Duration get_best_link_delay() const;

  const Context& context_;
  ChannelId channel_id_;
  Duration penalty_;  // As of penalty_time_.
  MonotonicTime penalty_time_ = context_.get_time();
  Duration network_lag_{};
  // Samples since the lag was last within the budget, oldest first.
  std::deque<std::pair<MonotonicTime, Duration>> lags_;
  // The recent peak of each replica's reports, and the time of its last one.
  std::map<NodeId, std::pair<Duration, MonotonicTime>> best_link_delays_;
};

}  // namespace vmesh::log
