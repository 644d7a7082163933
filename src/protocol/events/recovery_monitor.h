#pragma once

#include <map>
#include <vector>

#include "control/cluster_state.h"

namespace vmesh::events {

// Ends a degradation whose replica reports no recovery, because it has restarted or left, or its
// clock is wrong. It uses the periodic reports of the channels that this controller owns.
class RecoveryMonitor {
 public:
  RecoveryMonitor(const control::ControllerContext& context, const control::ClusterState& state)
      : context_(context), state_(state) {}

  // Returns a recovery for each degraded channel whose members have all become healthy.
  [[nodiscard]] std::vector<pb::ChannelEventReport> find_recoveries();

 private:
  struct Degradation {
    std::int64_t unix_time_ms = 0;
    MonotonicTime time;  // When this controller saw it.
  };

  [[nodiscard]] bool are_members_healthy(ChannelId channel_id, MonotonicTime min_report_time) const;

  const control::ControllerContext& context_;
  const control::ClusterState& state_;
  std::map<ChannelId, Degradation> degradations_;
  Throttle scan_throttle_;
};

}  // namespace vmesh::events
