#include "control/backup.h"

#include <google/protobuf/util/json_util.h>

#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "control/record_merge.h"
#include "control/store_import.h"

namespace vmesh::control {
namespace {

// These leave room for later eras and changes.
constexpr StoreEra kMaxBackupEraCount = kMaxEraCount - 100;
constexpr std::uint64_t kMaxStampTimeMs = std::uint64_t{1} << 62U;

void check_order_fields(const std::string& name, Version version, Stamp stamp) {
  if (get_era_count(get_version_era(version)) > kMaxBackupEraCount ||
      stamp.first > kMaxStampTimeMs) {
    throw Error("bad_backup", "version={} or time_ms={} of {:?} is too high", version, stamp.first,
                name);
  }
}

std::vector<ChannelId> list_channel_ids(const pb::ChannelConfig& config) {
  std::vector<ChannelId> ids{config.id()};
  for (const pb::ArchivedGeneration& archive : config.archives()) ids.push_back(archive.id());
  return ids;
}

// Another cluster's backup may have the same name with later stamps, and must replace nothing.
bool is_later_entry(const pb::ChannelConfig& config, const pb::ChannelConfig& stored) {
  return has_later_change(config, stored) &&
         (get_first_id(config) == get_first_id(stored) ||
          std::ranges::count(list_channel_ids(config), stored.id()) != 0);
}

bool is_later_entry(const pb::NodeInfo& node, const pb::NodeInfo& stored) {
  // A node of release 0.3.0 has a stamp although no operator may have changed it.
  return has_later_change(node, stored) && node.host() == stored.host() &&
         node.peer_port() == stored.peer_port() &&
         (get_lifecycle_stamp(node).first != 0 || node.lifecycle() != stored.lifecycle());
}

}  // namespace

std::string format_backup(const StoreMirror& mirror) {
  pb::Backup backup;
  for (const auto& [node_id, node] : mirror.get_nodes()) *backup.add_nodes() = node.record.info();
  for (const auto& [name, channel] : mirror.get_channels()) {
    *backup.add_channels() = channel.record.config();
  }
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  std::ignore = google::protobuf::util::MessageToJsonString(backup, &json, options);
  return json;
}

Restoration::Restoration(const std::string& body) {
  const auto status = google::protobuf::util::JsonStringToMessage(body, &backup_);
  if (!status.ok()) throw Error("bad_backup", "{:.200}", status.ToString());
  std::set<std::string> names;
  for (const pb::ChannelConfig& config : backup_.channels()) {
    if (!names.insert(config.name()).second) {
      throw Error("bad_backup", "channel={:?} appears twice", config.name());
    }
    check_order_fields(config.name(), config.version(),
                       std::max(get_identity_stamp(config), get_key_stamp(config)));
  }
  for (const pb::NodeInfo& node : backup_.nodes()) {
    if (const auto error = find_entry_error(node))
      throw Error("bad_backup", "{}", error->get_message());
    check_order_fields(node.id(), node.version(), get_lifecycle_stamp(node));
  }
}

std::optional<std::string> Restoration::advance_writes(ClusterState& state,
                                                       StoreVerifier& verifier) {
  if (!restore_nodes(state, verifier) || !restore_channels(state, verifier)) return std::nullopt;
  return nlohmann::json{{"restored_nodes", restored_nodes_},
                        {"restored_channels", restored_channels_}}
      .dump();
}

bool Restoration::restore_nodes(ClusterState& state, StoreVerifier& verifier) {
  const StoreMirror& mirror = state.get_mirror();
  bool is_complete = true;
  for (pb::NodeInfo& node : *backup_.mutable_nodes()) {
    const auto* stored = mirror.find_node(node.id());
    if (stored != nullptr && !is_later_entry(node, stored->record.info())) continue;
    if (stored == nullptr && mirror.get_nodes().size() >= kMaxNodeCount) {
      throw Error("bad_backup", "the limit is {} nodes", kMaxNodeCount);
    }
    if (!verifier.ensure_era_above(node.version())) return false;
    is_complete = false;
    if (!mirror.can_write_node(node.id())) continue;
    node.set_suppressed(true);  // A missing node would have registered if it were up.
    restored_nodes_.insert(node.id());
    state.restore_node(create_merged_record(node, mirror));
  }
  return is_complete;
}

void Restoration::check_channels(const StoreMirror& mirror) const {
  std::map<ChannelId, std::string_view> names_by_id;
  for (const pb::ChannelConfig& config : backup_.channels()) {
    const auto error = find_entry_error(config, mirror);
    if (error) throw Error("bad_backup", "{}", error->get_message());
    for (const ChannelId id : list_channel_ids(config)) {
      if (!names_by_id.emplace(id, config.name()).second) {
        throw Error("bad_backup", "id={} appears twice", id);
      }
    }
  }
  for (const auto& [name, entry] : mirror.get_channels()) {
    for (const ChannelId id : list_channel_ids(entry.record.config())) {
      const auto restored = names_by_id.find(id);
      if (restored == names_by_id.end() || restored->second == name) continue;
      throw Error("bad_backup", "id={} of channel={} belongs to channel={}", id, restored->second,
                  name);
    }
  }
}

bool Restoration::restore_channels(ClusterState& state, StoreVerifier& verifier) {
  const StoreMirror& mirror = state.get_mirror();
  check_channels(mirror);
  bool is_complete = true;
  for (const pb::ChannelConfig& config : backup_.channels()) {
    const pb::ChannelRecord* stored = mirror.find_channel(config.name());
    if (stored != nullptr && !is_later_entry(config, stored->config())) continue;
    if (stored == nullptr && mirror.get_channels().size() >= kMaxChannelNameCount) {
      throw Error("bad_backup", "the limit is {} channel names", kMaxChannelNameCount);
    }
    if (!verifier.ensure_era_above(config.version())) return false;
    is_complete = false;
    if (!mirror.can_write_channel(config.name())) continue;
    restored_channels_.insert(config.name());
    state.restore_channel(create_merged_record(config, mirror));
  }
  return is_complete;
}

}  // namespace vmesh::control
