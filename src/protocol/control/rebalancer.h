#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/cluster_state.h"

namespace vmesh::control {

// Moves primaries and replicas of this controller's channels from loaded nodes to idle ones, one at
// a time. Primaries that share a node move together. Only load decides: a role never returns to
// a node because it was there before.
class Rebalancer {
 public:
  Rebalancer(ControllerContext& context, ClusterState& state) : context_(context), state_(state) {}

  // Requires FleetMonitor::can_declare_failures.
  void handle_tick();
  // Moves the primary of `log_id`, and the others of `channel` on its node, if their broadcast has
  // just started, and has overloaded that node. Requires can_write_channel.
  [[nodiscard]] bool correct_start(const StoreIndex::Channel& channel, LogId log_id);

 private:
  using Node = LoadModel::Node;

  // The nodes that have been healthy for rebalance_delay, and receive no role at the moment.
  struct Fleet {
    std::vector<const Node*> nodes;  // Starts at a random one, so controllers choose differently.
    double mean_utilization = 0;
    double mean_replica_count = 0;
  };

  [[nodiscard]] Fleet list_stable_nodes();
  // Returns the nodes that give or receive a handover. The load model shows one only afterwards.
  [[nodiscard]] std::set<NodeId> list_handover_nodes(bool are_successors) const;
  [[nodiscard]] bool is_stable(const NodeId& node_id) const;
  // True if each rendition of `group` has a known holder and no handover.
  [[nodiscard]] bool can_hand_over(const pb::ChannelRecord& record,
                                   const std::vector<int>& group) const;
  // Those holders must also be stable.
  [[nodiscard]] bool can_move(const pb::ChannelRecord& record, const std::vector<int>& group) const;
  // Requires can_hand_over. Returns a description for the log.
  [[nodiscard]] std::string start_handovers(pb::ChannelRecord& record,
                                            const std::vector<int>& indexes, const Node& successor);
  // Returns all primaries of a channel to one node, after takeovers have split them.
  [[nodiscard]] std::optional<RepairStep> plan_ladder_move(pb::ChannelRecord& record,
                                                           const Fleet& fleet);
  [[nodiscard]] std::optional<RepairStep> plan_primary_move(pb::ChannelRecord& record,
                                                            const Fleet& fleet);
  [[nodiscard]] std::optional<RepairStep> plan_replica_move(pb::ChannelRecord& record,
                                                            const Fleet& fleet);

  ControllerContext& context_;
  ClusterState& state_;
  StoreIndex::Cursor cursor_;
  MonotonicTime next_move_time_ = kDistantPast;
};

// Removes the handovers that have happened, or that their primary has ignored for too long.
[[nodiscard]] std::optional<RepairStep> clear_handovers(pb::ChannelRecord& record,
                                                        const ChannelReports& reports,
                                                        Duration record_age);

}  // namespace vmesh::control
