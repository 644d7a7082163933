#pragma once

#include <set>
#include <string>

#include "control/admin_service.h"
#include "control/cluster_state.h"
#include "control/rebalancer.h"

namespace vmesh::control {

// Periodically applies the steps of control/repair.h to the cabinets and channels that this
// controller owns.
class RepairService {
 public:
  RepairService(ControllerContext& context, ClusterState& state, AdminService& admin)
      : context_(context), state_(state), admin_(admin) {}

  void handle_tick();

 private:
  [[nodiscard]] std::set<std::string> get_owned_cabinets() const;
  [[nodiscard]] bool is_lost(const NodeId& node_id, Duration timeout) const;
  [[nodiscard]] bool is_leaving(const NodeId& node_id) const;
  void clear_suspicions();
  // Asks the late nodes of `cabinets` for a report, in case another controller fails to pass it on.
  void query_late_nodes(const std::set<std::string>& cabinets);
  void repair_nodes(const std::set<std::string>& cabinets);
  void repair_channel(const StoreMirror::Entry<pb::ChannelRecord>& entry);
  void rebalance_standbys(const std::set<std::string>& cabinets);

  ControllerContext& context_;
  ClusterState& state_;
  AdminService& admin_;
  Rebalancer rebalancer_{context_, state_};
  Throttle repair_throttle_;
  Throttle query_throttle_;
  Throttle rebalance_throttle_;
};

}  // namespace vmesh::control
