#include "runtime/directory.h"

#include <algorithm>

#include "core/channel.h"
#include "core/merge_archive.h"
#include "core/write_stamp.h"
#include "runtime/policy_store.h"

namespace vmesh {
namespace {

template <typename Value>
std::vector<Value> take_all(std::set<Value>& values) {
  std::vector<Value> result(values.begin(), values.end());
  values.clear();
  return result;
}

// The nodes of later generations hold copies of an archive, so it is repaired with its channel.
void add_archive_holders(const pb::ChannelConfig& config, const pb::ArchivedGeneration& archive,
                         pb::Membership& membership) {
  const auto add_holders = [&](const auto& node_ids) {
    for (const NodeId& node_id : node_ids) {
      if (!contains_node(membership.retiring_replicas(), node_id)) {
        membership.add_retiring_replicas(node_id);
      }
    }
  };
  for (const pb::ArchivedGeneration& later : config.archives()) {
    if (later.generation() > archive.generation()) {
      add_holders(later.membership().retiring_replicas());
      // That survivor may have the only copy that is left.
      membership.mutable_survivors()->MergeFrom(later.membership().survivors());
    }
  }
  if (!config.initialized()) return;  // Its replicas may still change.
  add_holders(list_assigned_nodes(config.membership()));
}

// The voters keep their membership's number, so they vote without a pause. They also transcode.
void add_archive_voters(const pb::ArchivedGeneration& archive, pb::ChannelConfig& config) {
  pb::Membership membership = archive.voters();
  membership.clear_retiring_replicas();
  for (const NodeId& node_id : config.membership().retiring_replicas()) {
    if (!is_member(membership, node_id)) membership.add_retiring_replicas(node_id);
  }
  for (pb::RenditionConfig& rendition : *config.mutable_renditions())
    *rendition.mutable_candidates() = membership.replicas();
  *config.mutable_membership() = std::move(membership);
}

// Has no stream key. Without voters, it has no members or candidates, so nothing can write its
// logs.
pb::ChannelConfig create_archive_config(const pb::ChannelConfig& config,
                                        const pb::ArchivedGeneration& archive) {
  pb::ChannelConfig result;
  result.set_id(archive.id());
  result.set_name(config.name() + '@' + std::to_string(archive.generation()));
  result.set_version(config.version());
  result.set_generation(archive.generation());
  result.set_names_include_generation(archive.names_include_generation());
  *result.mutable_merges() = archive.merges();
  result.set_initialized(true);
  result.set_codec(config.codec());
  result.set_end_count(archive.end_count());
  result.set_divergent(config.divergent());
  result.set_priority(config.priority());
  const bool has_ladder = !archive.renditions().empty();
  result.set_low_latency(has_ladder ? archive.low_latency() : config.low_latency());
  const bool is_extended =
      std::chrono::milliseconds(archive.retention_ms()) > get_retention(config);
  result.set_retention_ms(is_extended ? archive.retention_ms() : config.retention_ms());
  result.set_slot(config.slot());
  *result.mutable_membership() = archive.membership();
  add_archive_holders(config, archive, *result.mutable_membership());
  *result.mutable_renditions() = has_ladder ? archive.renditions() : config.renditions();
  for (pb::RenditionConfig& rendition : *result.mutable_renditions()) rendition.clear_candidates();
  if (archive.has_voters()) add_archive_voters(archive, result);
  return result;
}

}  // namespace

Directory::Directory() : policy_store_(std::make_unique<PolicyStore>()) {}

Directory::~Directory() = default;

bool Directory::has_foreign_id(const pb::ChannelConfig& config) const {
  const auto is_foreign = [&](ChannelId channel_id) {
    const pb::ChannelConfig* owner = find_channel(channel_id);
    return owner != nullptr && get_base_name(owner->name()) != get_base_name(config.name());
  };
  return is_foreign(config.id()) ||
         std::ranges::any_of(config.archives(), is_foreign, &pb::ArchivedGeneration::id);
}

bool Directory::update_channel(const pb::ChannelConfig& config, const SharedBytes& bytes) {
  const pb::ChannelConfig* known = find_channel(config.id());
  if (known != nullptr && !config.deleted() && get_log_count(config) != get_log_count(*known)) {
    return false;
  }
  if (const auto entry = channels_.find(config.name());
      entry != channels_.end() && is_valid_name(config.name())) {
    const pb::ChannelConfig& replaced = entry->second.get_message();
    if (config.version() > replaced.version() && has_later_change(replaced, config)) {
      has_conflict_ = true;
      return false;
    }
  }
  if (has_foreign_id(config) || !replace_channel(config, bytes)) return false;
  update_archives(config);
  policy_store_->remove_orphan_pages(config);
  if (listener_) listener_({true, channels_.at(config.name()).get_shared_bytes()});
  return true;
}

void Directory::update_policy(const pb::PolicyEntries& entries) {
  pb::PolicyEntries accepted;
  if (entries.has_playback_keys()) {
    const pb::PlaybackKeySet& known = policy_store_->get_keys();
    has_conflict_ |= entries.playback_keys().version() > known.version() &&
                     has_later_change(known, entries.playback_keys());
    checksum_ -= policy_store_->get_key_checksum();
    if (policy_store_->merge_keys(entries.playback_keys())) {
      *accepted.mutable_playback_keys() = known;
      highest_version_ = std::max(highest_version_, known.version());
      if (unsaved_keys_) unsaved_keys_->has_playback_keys = true;
    }
    checksum_ += policy_store_->get_key_checksum();
  }
  for (const pb::RevocationPage& page : entries.revocation_pages()) {
    const auto channel = channels_.find(page.channel());
    if ((channel != channels_.end() && is_orphan_page(page, channel->second.get_message())) ||
        !policy_store_->add_page(page)) {
      continue;
    }
    *accepted.add_revocation_pages() = page;
    if (unsaved_keys_) unsaved_keys_->page_ids.insert(page.id());
  }
  if (!accepted.has_playback_keys() && accepted.revocation_pages().empty()) return;
  ++policy_change_count_;
  if (listener_)
    listener_({.bytes = std::make_shared<const std::string>(accepted.SerializeAsString()),
               .is_policy = true});
}

void Directory::apply_update(const DirectoryUpdate& update) {
  if (update.is_policy) {
    if (pb::PolicyEntries entries; entries.ParseFromString(*update.bytes)) update_policy(entries);
  } else if (update.is_channel) {
    if (pb::ChannelConfig config; config.ParseFromString(*update.bytes))
      update_channel(config, update.bytes);
  } else if (pb::NodeInfo node; node.ParseFromString(*update.bytes)) {
    update_node(node);
  }
}

void Directory::update_archives(const pb::ChannelConfig& config) {
  const auto update_merge_archives = [this](const pb::ChannelConfig& owner) {
    for (const pb::Merge& merge : owner.merges()) {
      if (merge.outcome() == pb::MERGE_OUTCOME_ARCHIVED)
        replace_channel(create_merge_archive_config(owner, merge));
    }
  };
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    const pb::ChannelConfig archive_config = create_archive_config(config, archive);
    replace_channel(archive_config);
    update_merge_archives(archive_config);
  }
  if (is_valid_name(config.name())) update_merge_archives(config);
  // An archive with a lower version is one that `config` no longer lists.
  const std::string prefix = config.name() + '@';
  for (auto entry = channels_.lower_bound(prefix);
       entry != channels_.end() && entry->first.starts_with(prefix); ++entry) {
    const pb::ChannelConfig& archive_config = entry->second.get_message();
    if (archive_config.deleted()) continue;
    pb::ChannelConfig tombstone;
    tombstone.set_id(archive_config.id());
    tombstone.set_name(entry->first);
    tombstone.set_version(config.version());
    tombstone.set_deleted(true);
    replace_channel(tombstone);
  }
}

bool Directory::replace_channel(const pb::ChannelConfig& config, const SharedBytes& bytes) {
  const bool is_stored = is_valid_name(config.name());  // The store has no record of an archive.
  const auto [entry, inserted] = channels_.try_emplace(config.name(), parsed_channels_);
  const auto proves_deletion = [&](const pb::ChannelConfig& tombstone) {
    return tombstone.deleted() && (tombstone.initialized() || !is_stored);
  };
  if (!inserted) {
    const pb::ChannelConfig& known = entry->second.get_message();
    if (config.version() <= known.version()) return false;
    // The id may have passed between a channel and its archive.
    const auto mapping = channels_by_id_.find(known.id());
    if (mapping != channels_by_id_.end() && mapping->second == &entry->second) {
      channels_by_id_.erase(mapping);
    }
    changed_channels_.insert(known.id());
    if (!known.deleted() && (config.deleted() || config.id() != known.id() ||
                             (is_public(known) && !is_public(config)))) {
      ++deletion_count_;
    }
    policy_store_->count_channel(known, -1);
    if (is_stored) checksum_ -= compute_checksum(known);
    if (proves_deletion(known)) tombstone_ids_.erase(tombstone_ids_.find(known.id()));
  }
  if (proves_deletion(config)) tombstone_ids_.insert(config.id());
  if (unsaved_keys_) unsaved_keys_->channel_names.insert(config.name());
  policy_store_->count_channel(config, 1);
  if (is_stored) checksum_ += compute_checksum(config);
  entry->second.set_message(config, bytes);
  // An archive's entry may arrive before an outdated entry of its channel, which has the same id.
  const pb::ChannelConfig* owner = find_channel(config.id());
  if (!config.deleted() && (owner == nullptr || owner->version() <= config.version())) {
    channels_by_id_[config.id()] = &entry->second;
  }
  ++channel_change_count_;
  highest_version_ = std::max(highest_version_, config.version());
  changed_channels_.insert(config.id());
  return true;
}

bool Directory::update_node(const pb::NodeInfo& node) {
  const pb::NodeInfo* known = find_node(node.id());
  if (known != nullptr && node.version() <= known->version()) return false;
  if (known != nullptr && has_later_change(*known, node)) {
    has_conflict_ = true;
    return false;
  }
  remove_node(node.id());
  nodes_.try_emplace(node.id(), parsed_nodes_).first->second.set_message(node);
  checksum_ += compute_checksum(node);
  if (unsaved_keys_) unsaved_keys_->node_ids.insert(node.id());
  if (node.lifecycle() != pb::LIFECYCLE_REMOVED) cabinets_[node.cabinet()].insert(node.id());
  changed_nodes_.insert(node.id());
  highest_version_ = std::max(highest_version_, node.version());
  ++node_change_count_;
  if (listener_) listener_({false, nodes_.at(node.id()).get_shared_bytes()});
  return true;
}

void Directory::remove_node(const NodeId& node_id) {
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return;
  const auto cabinet = cabinets_.find(node->second.get_message().cabinet());
  if (cabinet != cabinets_.end()) {
    cabinet->second.erase(node_id);
    if (cabinet->second.empty()) cabinets_.erase(cabinet);
  }
  changed_nodes_.insert(node_id);
  ++node_change_count_;
  checksum_ -= compute_checksum(node->second.get_message());
  nodes_.erase(node);
}

const pb::ChannelConfig* Directory::find_channel(ChannelId channel_id) const {
  const auto entry = channels_by_id_.find(channel_id);
  return entry == channels_by_id_.end() ? nullptr : &entry->second->get_message();
}

const pb::ChannelConfig* Directory::find_channel(std::string_view name) const {
  const auto entry = channels_.find(name);
  if (entry == channels_.end()) return nullptr;
  const pb::ChannelConfig& config = entry->second.get_message();
  return config.deleted() ? nullptr : &config;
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
  return node == nodes_.end() ? nullptr : &node->second.get_message();
}

void Directory::release_channel(ChannelId channel_id) {
  const auto entry = channels_by_id_.find(channel_id);
  if (entry != channels_by_id_.end()) entry->second->release();
}

void Directory::release_node(const NodeId& node_id) {
  if (const auto node = nodes_.find(node_id); node != nodes_.end()) node->second.release();
}

void Directory::release_unused_entries() {
  parsed_channels_.release_unused();
  parsed_nodes_.release_unused();
}

std::vector<ChannelId> Directory::take_changed_channels() { return take_all(changed_channels_); }

std::vector<NodeId> Directory::take_changed_nodes() { return take_all(changed_nodes_); }

}  // namespace vmesh
