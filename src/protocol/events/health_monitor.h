#pragma once

#include <map>
#include <vector>

#include "control/cluster_state.h"

namespace vmesh::events {

// Finds the changes of health that no replica reports: a degradation without any active replica,
// and the end of one whose replica has restarted or left, or has a wrong clock. It uses the
// periodic reports of the channels that this controller owns.
class HealthMonitor {
 public:
  HealthMonitor(const control::ControllerContext& context, const control::ClusterState& state)
      : context_(context), state_(state) {}

  // Returns a degradation for each open session whose members are all down or inactive, and a
  // recovery for each degraded one whose members have all become healthy.
  [[nodiscard]] std::vector<pb::ChannelEventReport> find_changes(std::int64_t unix_time_ms);

 private:
  struct Degradation {
    std::int64_t unix_time_ms = 0;
    MonotonicTime time;  // When this controller saw it.
  };

  [[nodiscard]] bool are_members_healthy(const pb::ChannelConfig& config,
                                         MonotonicTime min_report_time) const;
  [[nodiscard]] bool are_members_unavailable(const pb::ChannelConfig& config) const;

  const control::ControllerContext& context_;
  const control::ClusterState& state_;
  std::map<ChannelId, Degradation> degradations_;
  Throttle scan_throttle_;
};

}  // namespace vmesh::events
