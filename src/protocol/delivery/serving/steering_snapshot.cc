#include "delivery/serving/steering_snapshot.h"

#include <algorithm>

#include "core/host.h"
#include "core/playback.h"
#include "core/topology.h"

namespace vmesh::delivery {
namespace {

SteeringNode create_node(const pb::NodeInfo& node) {
  return {node.id(),
          node.cabinet(),
          get_zone(node),
          node.region(),
          format_url_host(get_public_host(node)),
          node.http_port(),
          node.https_port(),
          is_available(node)};
}

}  // namespace

SteeringNodes::SteeringNodes(const Context& context)
    : self(create_node(context.get_settings().self)) {
  nodes.reserve(context.get_directory().get_nodes().size());
  pb::NodeInfo node;  // The directory would keep each message that it parses.
  for (const auto& [node_id, entry] : context.get_directory().get_nodes()) {
    node.ParseFromString(entry.get_bytes());
    nodes.push_back(create_node(node));
    if (node_id == self.id && context.is_draining()) nodes.back().is_available = false;
  }
}

const SteeringNode* SteeringNodes::find_node(const NodeId& node_id) const {
  const auto node = std::ranges::lower_bound(nodes, node_id, {}, &SteeringNode::id);
  return node != nodes.end() && node->id == node_id ? &*node : nullptr;
}

const SteeringSnapshot& SteeringCache::add_channel(const std::string& channel,
                                                   const SteeringPlanPointer& plan) {
  const Directory& directory = context_.get_directory();
  const pb::ChannelConfig* added = directory.find_channel(channel);
  const bool is_added_public = added == nullptr || is_public(*added);
  if (find_snapshot() && snapshot_->channels.contains(channel) &&
      snapshot_->channels.at(channel).is_public == is_added_public) {
    return *snapshot_;
  }
  SteeringSnapshot snapshot = snapshot_ ? *snapshot_ : SteeringSnapshot();
  if (!has_current_nodes()) snapshot = {std::make_shared<const SteeringNodes>(context_)};
  node_change_count_ = directory.get_node_change_count();
  was_stopping_ = context_.is_stopping();
  if (std::exchange(snapshot.deletion_count, directory.get_deletion_count()) !=
      directory.get_deletion_count()) {
    std::erase_if(snapshot.channels, [&](const auto& entry) {
      const pb::ChannelConfig* config = directory.find_channel(entry.first);
      return config == nullptr || !config->initialized() || !is_public(*config);
    });
  }
  snapshot.channels[channel] = {plan, is_added_public};
  snapshot_ = std::make_shared<const SteeringSnapshot>(std::move(snapshot));
  return *snapshot_;
}

void SteeringCache::remove_channel(const std::string& channel) {
  if (!snapshot_ || !snapshot_->channels.contains(channel)) return;
  SteeringSnapshot snapshot = *snapshot_;
  snapshot.channels.erase(channel);
  snapshot_ = std::make_shared<const SteeringSnapshot>(std::move(snapshot));
}

SteeringSnapshotPointer SteeringCache::find_snapshot() const {
  const bool is_current = has_current_nodes() && snapshot_->deletion_count ==
                                                     context_.get_directory().get_deletion_count();
  return is_current ? snapshot_ : nullptr;
}

bool SteeringCache::has_current_nodes() const {
  return snapshot_ && node_change_count_ == context_.get_directory().get_node_change_count() &&
         was_stopping_ == context_.is_stopping();
}

}  // namespace vmesh::delivery
