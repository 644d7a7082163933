#pragma once

#include <set>
#include <string>

#include "control/admin_service.h"
#include "control/cluster_state.h"
#include "control/evacuator.h"
#include "control/rebalancer.h"
#include "control/repair_queue.h"

namespace vmesh::control {

// Periodically applies the steps of control/repair.h to the cabinets and channels that this
// controller owns.
class RepairService {
 public:
  RepairService(ControllerContext& context, ClusterState& state, AdminService& admin)
      : context_(context), state_(state), admin_(admin) {}

  void handle_tick();

 private:
  void update_owned_nodes();
  [[nodiscard]] bool is_lost(const NodeId& node_id, Duration timeout) const;
  [[nodiscard]] bool is_leaving(const NodeId& node_id) const;
  void clear_suspicions();
  // Asks the late nodes of its cabinets for a report, in case another controller fails to pass it
  // on.
  void query_late_nodes();
  void repair_nodes();
  // Examines up to `max_count` queued channels, and stops after `max_write_count` writes.
  void repair_channels(Basis basis, std::size_t max_count, std::size_t max_write_count);
  // Returns false if the channel must be examined again, even if nothing changes.
  [[nodiscard]] bool repair_channel(const StoreMirror::Entry<pb::ChannelRecord>& entry);
  // Corrects the standbys, and the nodes' overloads, of the primaries in its cabinets.
  void rebalance_primaries();

  ControllerContext& context_;
  ClusterState& state_;
  AdminService& admin_;
  Evacuator evacuator_{context_, state_};
  Rebalancer rebalancer_{context_, state_};
  RepairQueue queue_{state_};
  std::set<NodeId> owned_node_ids_;  // Of the cabinets that this controller owns.
  std::uint64_t change_count_ = 0;   // Of nodes and owners, as of owned_node_ids_.
  Throttle repair_throttle_;
  Throttle query_throttle_;
  Throttle rebalance_throttle_;
};

}  // namespace vmesh::control
