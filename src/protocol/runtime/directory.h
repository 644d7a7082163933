#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "core/compact_message.h"
#include "core/ids.h"
#include "proto/directory.pb.h"

namespace vmesh {

// Returns "final" for the channel "final", and for its archive "final@0".
[[nodiscard]] inline std::string_view get_base_name(std::string_view name) {
  return name.substr(0, name.find('@'));
}

class PolicyStore;

// An entry that a directory has accepted.
struct DirectoryUpdate {
  bool is_channel = false;
  SharedBytes bytes;  // A serialized ChannelConfig, NodeInfo or PolicyEntries.
  bool is_policy = false;
};

// A process's copy of the cluster's nodes and channels. Entries only move to higher versions, so
// updates may arrive in any order and from any source. Only the entries in use are parsed. Returned
// pointers are valid until the next update or release.
class Directory {
 public:
  using ChannelMap = std::map<std::string, CompactMessage<pb::ChannelConfig>, std::less<>>;
  using NodeMap = std::map<NodeId, CompactMessage<pb::NodeInfo>>;
  using CabinetMap = std::map<std::string, std::set<NodeId>>;

  Directory();
  ~Directory();
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;

  // Each returns false, and changes nothing, unless the argument's version is the highest so far.
  // Each of config.archives becomes a channel of its own, whose name no URL can contain.
  // State machines are sized for a channel's logs, so a configuration that changes the number of
  // renditions of a known id is refused too. So is one with an id of another channel, and an entry
  // that would undo a change. See core/write_stamp.h.
  bool update_channel(const pb::ChannelConfig& config) { return update_channel(config, nullptr); }
  bool update_node(const pb::NodeInfo& node);
  void remove_node(const NodeId& node_id);
  // Adds the playback keys, their deletions and the revocation pages that are new.
  void update_policy(const pb::PolicyEntries& entries);
  [[nodiscard]] const PolicyStore& get_policy_store() const { return *policy_store_; }

  // `listener` gets each successful update. Another directory that applies
  // them all in order is equal to this one, and shares the bytes of its channels.
  void set_listener(std::function<void(DirectoryUpdate)> listener) {
    listener_ = std::move(listener);
  }
  void apply_update(const DirectoryUpdate& update);

  // Each returns null for an unknown or deleted entry.
  [[nodiscard]] const pb::ChannelConfig* find_channel(ChannelId channel_id) const;
  [[nodiscard]] const pb::ChannelConfig* find_channel(std::string_view name) const;
  [[nodiscard]] const pb::NodeInfo* find_node(const NodeId& node_id) const;
  // Returns the archived generation of `config` that `sequence` belongs to, or null.
  [[nodiscard]] const pb::ChannelConfig* find_archive(const pb::ChannelConfig& config,
                                                      Sequence sequence) const;

  // True if an operator has deleted `channel_id`, or it is an archive that has expired. The
  // tombstone of an abandoned creation may derive from an outdated record, and does not count.
  [[nodiscard]] bool has_tombstone(ChannelId channel_id) const {
    return tombstone_ids_.contains(channel_id);
  }

  // The cluster's. A feature of a higher level must not be used yet. See control/upgrade.h.
  [[nodiscard]] std::uint32_t get_protocol_level() const { return protocol_level_; }
  void raise_protocol_level(std::uint32_t level) {
    protocol_level_ = std::max(protocol_level_, level);
  }

  // Each frees parsed messages: of one entry, or of those not looked up since the last call.
  void release_channel(ChannelId channel_id);
  void release_node(const NodeId& node_id);
  void release_unused_entries();

  // By name. Includes the tombstones of deleted channels.
  [[nodiscard]] const ChannelMap& get_channels() const { return channels_; }
  [[nodiscard]] const NodeMap& get_nodes() const { return nodes_; }
  // Excludes removed nodes.
  [[nodiscard]] const CabinetMap& get_cabinets() const { return cabinets_; }

  // Rises with each change of a node.
  [[nodiscard]] std::uint64_t get_node_change_count() const { return node_change_count_; }

  // Rises with each change of a node, a channel or the policy store.
  [[nodiscard]] std::uint64_t get_change_count() const {
    return node_change_count_ + channel_change_count_ + policy_change_count_;
  }

  // Rises whenever a name stops serving a channel id, or stops serving it to everybody.
  [[nodiscard]] std::uint64_t get_deletion_count() const { return deletion_count_; }

  // Of all nodes and channels, and the playback keys.
  [[nodiscard]] std::uint64_t get_highest_version() const { return highest_version_; }
  // See ReportResponse.checksum.
  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_; }

  // Each returns the entries that were added, changed or deleted since its last call.
  [[nodiscard]] std::vector<ChannelId> take_changed_channels();
  [[nodiscard]] std::vector<NodeId> take_changed_nodes();

  struct Keys {
    std::set<NodeId> node_ids;
    std::set<std::string> channel_names;
    std::set<std::uint64_t> page_ids;
    bool has_playback_keys = false;
  };
  // The same for the saved copy. The first call starts the tracking, and returns nothing.
  [[nodiscard]] std::optional<Keys> take_unsaved_keys() {
    return std::exchange(unsaved_keys_, Keys());
  }
  // True if an entry was refused since the last call because it would undo a change. The store then
  // lacks that change.
  [[nodiscard]] bool take_conflict() { return std::exchange(has_conflict_, false); }

 private:
  [[nodiscard]] bool has_foreign_id(const pb::ChannelConfig& config) const;
  // In each, `bytes` is null, or the serialized `config`.
  bool update_channel(const pb::ChannelConfig& config, const SharedBytes& bytes);
  bool replace_channel(const pb::ChannelConfig& config, const SharedBytes& bytes = nullptr);
  void update_archives(const pb::ChannelConfig& config);

  std::function<void(DirectoryUpdate)> listener_;
  ChannelMap::mapped_type::ParsedSet parsed_channels_;
  NodeMap::mapped_type::ParsedSet parsed_nodes_;
  ChannelMap channels_;
  // Points into channels_, and excludes deleted channels. Nearly every message needs a lookup.
  std::unordered_map<ChannelId, CompactMessage<pb::ChannelConfig>*> channels_by_id_;
  NodeMap nodes_;
  CabinetMap cabinets_;
  std::uint64_t node_change_count_ = 0;
  std::uint64_t channel_change_count_ = 0;
  std::unique_ptr<PolicyStore> policy_store_;
  std::uint64_t policy_change_count_ = 0;
  std::uint64_t deletion_count_ = 0;
  std::uint64_t highest_version_ = 0;
  std::uint64_t checksum_ = 0;
  std::uint32_t protocol_level_ = 1;
  std::unordered_multiset<ChannelId> tombstone_ids_;
  std::optional<Keys> unsaved_keys_;
  bool has_conflict_ = false;
  std::set<ChannelId> changed_channels_;
  std::set<NodeId> changed_nodes_;
};

}  // namespace vmesh
