#include "control/node_choice.h"

namespace vmesh::control {

std::optional<Constraints::Objections> Constraints::check_node(const LoadModel& model,
                                                               const Node& node) const {
  if (node.health > worst_health || &node == excluded_node ||
      (requires_disk && node.disk_unavailable) ||
      (required_bytes && !node.has_space(*required_bytes))) {
    return std::nullopt;
  }
  int zone_peer_count = 0;
  for (const Node* peer : peers) {
    if (peer->cabinet_index == node.cabinet_index) return std::nullopt;
    if (peer->zone_index == node.zone_index) ++zone_peer_count;
  }
  if (requires_new_zone && zone_peer_count != 0) return std::nullopt;
  const bool is_standby = spread != nullptr;
  const bool is_avoided = avoided_nodes != nullptr && avoided_nodes->contains(node.id);
  // A node that failed to store the channel must not win for its zone alone.
  return Objections(
      zone_peer_count + (is_avoided && requires_disk ? 1 : 0),
      model.lacks_uplink(node, basis, uplink_bps), is_standby && spread->is_full(node),
      is_standby && !spread->accepts_encoder(node), is_standby && spread->lacks_cpu(node),
      is_avoided || node.health != NodeHealth::kHealthy);
}

}  // namespace vmesh::control
