#include "core/directory.h"

namespace vmesh {
namespace {

template <typename Value>
std::vector<Value> take_all(std::set<Value>& values) {
  std::vector<Value> result(values.begin(), values.end());
  values.clear();
  return result;
}

}  // namespace

bool Directory::update_channel(const pb::ChannelConfig& config) {
  const auto [entry, inserted] = channels_.try_emplace(config.name());
  if (!inserted) {
    if (config.version() <= entry->second.version()) return false;
    channels_by_id_.erase(entry->second.id());
    changed_channels_.insert(entry->second.id());
  }
  entry->second = config;
  if (!config.deleted()) channels_by_id_[config.id()] = &entry->second;
  ++channel_change_count_;
  changed_channels_.insert(config.id());
  return true;
}

bool Directory::update_node(const pb::NodeInfo& node) {
  const pb::NodeInfo* known = find_node(node.id());
  if (known != nullptr && node.version() <= known->version()) return false;
  remove_node(node.id());
  nodes_[node.id()] = node;
  cabinets_[node.cabinet()].insert(node.id());
  changed_nodes_.insert(node.id());
  ++node_change_count_;
  return true;
}

void Directory::remove_node(const NodeId& node_id) {
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return;
  const auto cabinet = cabinets_.find(node->second.cabinet());
  cabinet->second.erase(node_id);
  if (cabinet->second.empty()) cabinets_.erase(cabinet);
  changed_nodes_.insert(node_id);
  ++node_change_count_;
  nodes_.erase(node);
}

const pb::ChannelConfig* Directory::find_channel(ChannelId channel_id) const {
  const auto entry = channels_by_id_.find(channel_id);
  return entry == channels_by_id_.end() ? nullptr : entry->second;
}

const pb::ChannelConfig* Directory::find_channel(std::string_view name) const {
  const auto entry = channels_.find(name);
  return entry == channels_.end() || entry->second.deleted() ? nullptr : &entry->second;
}

const pb::NodeInfo* Directory::find_node(const NodeId& node_id) const {
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? nullptr : &node->second;
}

std::vector<ChannelId> Directory::take_changed_channels() { return take_all(changed_channels_); }

std::vector<NodeId> Directory::take_changed_nodes() { return take_all(changed_nodes_); }

}  // namespace vmesh
