#pragma once

#include <optional>

#include "control/cluster_state.h"

namespace vmesh::control {

// Moves the replicas and standbys of this controller's on-air channels off the nodes that need
// evacuation (see FleetMonitor::NodeState). Primaries move by themselves when they lag.
class Evacuator {
 public:
  Evacuator(ControllerContext& context, ClusterState& state) : context_(context), state_(state) {}

  // Requires FleetMonitor::can_declare_failures.
  void handle_tick();

 private:
  [[nodiscard]] bool can_change_channel(const pb::ChannelRecord& record) const;

  ControllerContext& context_;
  ClusterState& state_;
  Throttle throttle_;
};

// Starts replacing one replica whose node needs evacuation, if a healthy node in another zone than
// the other two is not slow, copies no other replica, and has the disk space and the uplink.
[[nodiscard]] std::optional<RepairStep> evacuate_replica(pb::ChannelRecord& record,
                                                         const LoadModel& model,
                                                         const ChannelReports& reports);

// Replaces each standby whose node needs evacuation, if a healthy node in another zone than the
// other candidates is not slow, and has the uplink. Updates `model`.
[[nodiscard]] std::optional<RepairStep> evacuate_standbys(pb::ChannelRecord& record,
                                                          LoadModel& model,
                                                          const ChannelReports& reports);

}  // namespace vmesh::control
