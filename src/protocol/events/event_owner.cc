#include "events/event_owner.h"

#include <algorithm>

namespace vmesh::events {

NodeId select_owner(const control::ClusterState& state, std::uint64_t key) {
  const control::FleetMonitor& monitor = state.get_monitor();
  if (const NodeId& owner = monitor.get_channel_owner(key); !owner.empty()) return owner;
  // Controllers own no shard in their first seconds, or while most cabinets are lost.
  const std::string shard = std::to_string(control::get_shard(key));
  const auto get_weight = [&](const NodeId& id) { return control::get_owner_weight(id, shard); };
  NodeId owner = state.get_self().id();
  for (const auto& [id, controller] : state.get_mirror().get_controllers()) {
    if (monitor.is_controller_up(id)) owner = std::ranges::max(owner, id, {}, get_weight);
  }
  return owner;
}

}  // namespace vmesh::events
