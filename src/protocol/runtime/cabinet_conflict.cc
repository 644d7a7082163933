#include "runtime/cabinet_conflict.h"

#include <fmt/core.h>

#include <limits>
#include <tuple>

#include "core/channel.h"

namespace vmesh {

const pb::NodeInfo* find_cabinet_conflict(
    const pb::Membership& membership, const pb::NodeInfo& node,
    const std::function<const pb::NodeInfo*(const NodeId&)>& find_node) {
  // In the joint phase, a replica may be moving to another node of its own cabinet.
  for (const auto* node_ids : {&membership.replicas(), &membership.next_replicas()}) {
    if (!contains_node(*node_ids, node.id())) continue;
    for (const NodeId& node_id : *node_ids) {
      const pb::NodeInfo* other = node_id == node.id() ? nullptr : find_node(node_id);
      if (other != nullptr && other->cabinet() == node.cabinet() &&
          std::tuple(other->cabinet_version(), node_id) <
              std::tuple(node.cabinet_version(), node.id())) {
        return other;
      }
    }
  }
  return nullptr;
}

std::string describe_cabinet_conflict(const Context& context, ChannelId channel_id) {
  const Directory& directory = context.get_directory();
  const pb::ChannelConfig* config = directory.find_channel(channel_id);
  const pb::NodeInfo* self = directory.find_node(context.get_node_id());
  if (config == nullptr || self == nullptr) return {};
  pb::NodeInfo moved;
  if (self->cabinet() != context.get_settings().self.cabinet()) {  // Not registered yet.
    moved = context.get_settings().self;
    moved.set_cabinet_version(std::numeric_limits<std::uint64_t>::max());
    self = &moved;
  }
  const pb::NodeInfo* other = find_cabinet_conflict(
      config->membership(), *self, [&](const NodeId& id) { return directory.find_node(id); });
  if (other == nullptr) return {};
  return fmt::format("it shares cabinet={} with replica {}", self->cabinet(), other->id());
}

}  // namespace vmesh
