#include "control/lifecycle.h"

#include <nlohmann/json.hpp>

#include "control/placement.h"

namespace vmesh::control {

std::string_view get_lifecycle_name(pb::Lifecycle lifecycle) {
  switch (lifecycle) {
    case pb::LIFECYCLE_ACTIVE:
      return "active";
    case pb::LIFECYCLE_DRAINED:
      return "drained";
    case pb::LIFECYCLE_REMOVING:
      return "removing";
    default:
      return "removed";
  }
}

LifecycleChange parse_lifecycle_request(const std::string& body) {
  try {
    const nlohmann::json request = nlohmann::json::parse(body);
    const auto name = request.at("lifecycle").get<std::string>();
    const auto node_ids = request.at("nodes").get<std::set<NodeId>>();
    for (const pb::Lifecycle lifecycle :
         {pb::LIFECYCLE_ACTIVE, pb::LIFECYCLE_DRAINED, pb::LIFECYCLE_REMOVING}) {
      if (name == get_lifecycle_name(lifecycle)) return {node_ids, lifecycle};
    }
    throw Error("bad_request", "lifecycle={:.64}, expected active, drained or removing", name);
  } catch (const nlohmann::json::exception& error) {
    throw Error("bad_request", R"(expected {{"nodes": [ID, ...], "lifecycle": NAME}}: {:.200})",
                error.what());
  }
}

std::optional<Error> check_lifecycle_change(const LifecycleChange& change,
                                            const StoreMirror& mirror) {
  for (const NodeId& node_id : change.node_ids) {
    if (mirror.find_node(node_id) == nullptr) {
      return Error("unknown_node", "node={:.64} has never registered", node_id);
    }
  }
  if (change.lifecycle == pb::LIFECYCLE_ACTIVE) return std::nullopt;
  std::set<std::string_view> cabinets;
  for (const auto& [node_id, node] : mirror.get_nodes()) {
    if (!change.node_ids.contains(node_id) && !node.record.down() &&
        node.record.info().lifecycle() == pb::LIFECYCLE_ACTIVE) {
      cabinets.insert(node.record.info().cabinet());
    }
  }
  // A drained node keeps its replicas, so a primary and one standby suffice.
  const std::size_t required_count = change.lifecycle == pb::LIFECYCLE_DRAINED ? 2 : kReplicaCount;
  if (cabinets.size() >= required_count) return std::nullopt;
  return Error("insufficient_cabinets",
               "{} cabinets would keep a node that is up and active, expected at least {}",
               cabinets.size(), required_count);
}

std::optional<RepairStep> set_lifecycle(pb::NodeRecord& record, pb::Lifecycle lifecycle) {
  pb::NodeInfo& info = *record.mutable_info();
  // Each lifecycle includes the lower ones, so only a return to service ends a removal.
  if (info.lifecycle() == lifecycle ||
      (info.lifecycle() > lifecycle && lifecycle != pb::LIFECYCLE_ACTIVE)) {
    return std::nullopt;
  }
  info.set_lifecycle(lifecycle);
  info.set_suppressed(true);  // update_node_health clears it for an active node that is stable.
  if (lifecycle == pb::LIFECYCLE_REMOVED) record.set_down(true);
  return RepairStep{"node_lifecycle_changed",
                    fmt::format("node={}, lifecycle={}", info.id(), get_lifecycle_name(lifecycle))};
}

}  // namespace vmesh::control
