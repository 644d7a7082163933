#include "core/directory.h"

#include "core/channel.h"

namespace vmesh {
namespace {

template <typename Value>
std::vector<Value> take_all(std::set<Value>& values) {
  std::vector<Value> result(values.begin(), values.end());
  values.clear();
  return result;
}

// Has no members, candidates or stream key, so nothing can write its logs.
pb::ChannelConfig create_archive_config(const pb::ChannelConfig& config,
                                        const pb::ArchivedGeneration& archive) {
  pb::ChannelConfig result;
  result.set_id(archive.id());
  result.set_name(config.name() + '@' + std::to_string(archive.generation()));
  result.set_version(config.version());
  result.set_generation(archive.generation());
  result.set_initialized(true);
  result.set_codec(config.codec());
  result.set_slot(config.slot());
  *result.mutable_membership() = archive.membership();
  *result.mutable_renditions() = config.renditions();
  for (pb::RenditionConfig& rendition : *result.mutable_renditions()) rendition.clear_candidates();
  return result;
}

}  // namespace

bool Directory::update_channel(const pb::ChannelConfig& config) {
  if (!replace_channel(config)) return false;
  update_archives(config);
  return true;
}

void Directory::update_archives(const pb::ChannelConfig& config) {
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    replace_channel(create_archive_config(config, archive));
    // An entry of this version may have arrived before the configuration that it replaces.
    const std::string name = config.name() + '@' + std::to_string(archive.generation());
    if (!channels_.at(name).deleted()) channels_by_id_[archive.id()] = &channels_.at(name);
  }
  // An archive with a lower version is one that `config` no longer lists.
  const std::string prefix = config.name() + '@';
  for (auto entry = channels_.lower_bound(prefix);
       entry != channels_.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second.deleted()) continue;
    pb::ChannelConfig tombstone;
    tombstone.set_id(entry->second.id());
    tombstone.set_name(entry->first);
    tombstone.set_version(config.version());
    tombstone.set_deleted(true);
    replace_channel(tombstone);
  }
}

bool Directory::replace_channel(const pb::ChannelConfig& config) {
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
  if (node.lifecycle() != pb::LIFECYCLE_REMOVED) cabinets_[node.cabinet()].insert(node.id());
  changed_nodes_.insert(node.id());
  ++node_change_count_;
  return true;
}

void Directory::remove_node(const NodeId& node_id) {
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return;
  if (const auto cabinet = cabinets_.find(node->second.cabinet()); cabinet != cabinets_.end()) {
    cabinet->second.erase(node_id);
    if (cabinet->second.empty()) cabinets_.erase(cabinet);
  }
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

const pb::ChannelConfig* Directory::find_archive(const pb::ChannelConfig& config,
                                                 Sequence sequence) const {
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    if (archive.generation() == get_generation(sequence)) return find_channel(archive.id());
  }
  return nullptr;
}

const pb::NodeInfo* Directory::find_node(const NodeId& node_id) const {
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? nullptr : &node->second;
}

std::vector<ChannelId> Directory::take_changed_channels() { return take_all(changed_channels_); }

std::vector<NodeId> Directory::take_changed_nodes() { return take_all(changed_nodes_); }

}  // namespace vmesh
