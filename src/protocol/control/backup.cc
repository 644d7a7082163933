#include "control/backup.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "control/playback_records.h"
#include "control/record_merge.h"
#include "control/store_import.h"
#include "core/channel.h"
#include "core/host.h"

namespace vmesh::control {
namespace {

// These leave room for later eras and changes.
constexpr StoreEra kMaxBackupEraCount = kMaxEraCount - 100;
constexpr std::uint64_t kMaxStampTimeMs = std::uint64_t{1} << 62U;
constexpr Duration kCheckIntervalPerChannel = 10us;
constexpr std::uint32_t kMaxEndCount = 1U << 31U;

void check_order_fields(const std::string& name, Version version, Stamp stamp) {
  if (get_era_count(get_version_era(version)) > kMaxBackupEraCount ||
      stamp.first > kMaxStampTimeMs) {
    throw Error("bad_backup", "version={} or time_ms={} of {:?} is too high", version, stamp.first,
                name);
  }
}

void require_field(bool is_valid, const std::string& name, std::string_view field) {
  if (!is_valid) throw Error("bad_backup", "{:?} has an invalid {}", name, field);
}

void check_fields(const pb::NodeInfo& node) {
  const Stamp stamp = get_lifecycle_stamp(node);
  check_order_fields(node.id(), std::max({node.version(), node.cabinet_version(), stamp.second}),
                     stamp);
  require_field(node.host().empty() || is_valid_host(node.host().substr(0, node.host().find('%'))),
                node.id(), "host");
  require_field(std::max({node.peer_port(), node.http_port(), node.https_port(), node.ingest_port(),
                          node.rtmp_port(), node.srt_port(), node.ingest_tls_port(),
                          node.rtmps_port(), node.admin_port()}) <= UINT16_MAX,
                node.id(), "port");
}

void check_fields(const pb::ChannelConfig& config) {
  const std::string& name = config.name();
  for (const Stamp& stamp :
       {get_identity_stamp(config), get_key_stamp(config), get_last_setting_stamp(config)}) {
    check_order_fields(
        name, std::max({config.version(), config.membership().number(), stamp.second}), stamp);
  }
  require_field(config.deleted() || config.stream_key_hash().size() == hash_stream_key("").size(),
                name, "stream_key_hash");
  check_order_fields(name, std::max(config.policy_version(), config.key_set_version()), {});
  require_field(config.end_count() <= kMaxEndCount, name, "end_count");
  for (const pb::RenditionConfig& rendition : config.renditions()) {
    const std::set<NodeId> ids(rendition.candidates().begin(), rendition.candidates().end());
    require_field(std::ssize(ids) == rendition.candidates_size(), name, "list of candidates");
  }
}

std::vector<ChannelId> list_channel_ids(const pb::ChannelConfig& config) {
  std::vector<ChannelId> ids{config.id()};
  for (const pb::ArchivedGeneration& archive : config.archives()) ids.push_back(archive.id());
  return ids;
}

// True if `config` can be a later state of `other`.
bool is_successor(const pb::ChannelConfig& config, const pb::ChannelConfig& other) {
  return get_first_id(config) == get_first_id(other) ||
         std::ranges::count(list_channel_ids(config), other.id()) != 0;
}

const pb::ChannelConfig* find_stored_channel(const StoredRecords& stored, const std::string& name) {
  const auto channel = stored.channels.find(name);
  return channel == stored.channels.end() ? nullptr : channel->second;
}

StoredRecords list_stored_records(const StoreMirror& mirror) {
  StoredRecords stored;
  for (const auto& [id, entry] : mirror.get_nodes()) {
    stored.node_ids.insert(id);
    stored.node_hosts.emplace(id, entry.record.info().host());
  }
  for (const auto& [id, entry] : mirror.get_controllers()) stored.controller_ids.insert(id);
  for (const auto& [name, entry] : mirror.get_channels()) {
    stored.channels.emplace_hint(stored.channels.end(), name, &entry.record.config());
  }
  return stored;
}

// Another cluster's backup may have the same name with later stamps, and must replace nothing.
bool is_later_entry(const pb::ChannelConfig& config, const pb::ChannelConfig& stored) {
  return has_later_change(config, stored) && is_successor(config, stored);
}

bool is_later_entry(const pb::NodeInfo& node, const pb::NodeInfo& stored) {
  // A node of release 0.3.0 has a stamp although no operator may have changed it.
  return has_later_change(node, stored) && node.host() == stored.host() &&
         node.peer_port() == stored.peer_port() &&
         (get_lifecycle_stamp(node).first != 0 || node.lifecycle() != stored.lifecycle());
}

// A page of channels alone has no origin, but is invalid until the store has its nodes.
void check_origin(const pb::Backup& page, const StoredRecords& stored) {
  if (page.allow_foreign() || page.nodes().empty() || stored.channels.empty() ||
      has_common_channel(page, stored) || has_common_node(page, stored)) {
    return;
  }
  throw Error("foreign_backup",
              "the request has none of this cluster's channels or nodes; if this cluster replaces "
              "the backup's, set allow_foreign=true");
}

// The revocation pages follow the channels, under a cursor that is above every name. Returns the
// next cursor.
std::string add_revocation_pages(const StoreMirror& mirror, const PageRequest& request,
                                 pb::Backup& backup) {
  PageId first_id = 0;
  if (const std::string& cursor = request.cursor; cursor.starts_with('~')) {
    std::from_chars(cursor.data() + 1, cursor.data() + cursor.size(), first_id);
  }
  const PolicyStore::PageMap& pages = mirror.get_policy_store().get_pages();
  std::size_t count = 0;
  for (auto page = pages.lower_bound(first_id); page != pages.end(); ++page) {
    if (count++ == request.limit) return '~' + std::to_string(page->first);
    *backup.mutable_policy()->add_revocation_pages() = page->second;
  }
  return {};
}

}  // namespace

std::string format_backup(const StoreMirror& mirror, const PageRequest& request) {
  pb::Backup backup;
  backup.set_protocol_level(mirror.get_protocol_level());
  ChannelPage page = select_page(mirror, request, [](const auto&) { return true; });
  for (const pb::ChannelRecord* record : page.records) *backup.add_channels() = record->config();
  if (page.next_cursor.empty()) page.next_cursor = add_revocation_pages(mirror, request, backup);
  if (page.next_cursor.empty()) {
    if (mirror.get_playback_keys().version() != 0) {
      *backup.mutable_policy()->mutable_playback_keys() = mirror.get_playback_keys();
    }
    for (const auto& [node_id, node] : mirror.get_nodes()) *backup.add_nodes() = node.record.info();
  }
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  std::ignore = google::protobuf::util::MessageToJsonString(backup, &json, options);
  // A name needs no escapes.
  if (!page.next_cursor.empty()) json.insert(1, R"("next_cursor":")" + page.next_cursor + R"(",)");
  return json;
}

pb::Backup parse_backup(const std::string& json) {
  pb::Backup backup;
  const auto status = google::protobuf::util::JsonStringToMessage(json, &backup);
  if (!status.ok()) throw Error("bad_backup", "{:.200}", status.ToString());
  std::set<std::string> names;
  for (const pb::ChannelConfig& config : backup.channels()) {
    if (!names.insert(config.name()).second) {
      throw Error("bad_backup", "channel={:?} appears twice", config.name());
    }
    check_fields(config);
  }
  std::set<NodeId> node_ids;
  for (const pb::NodeInfo& node : backup.nodes()) {
    if (const auto error = find_entry_error(node))
      throw Error("bad_backup", "{}", error->get_message());
    if (!node_ids.insert(node.id()).second) {
      throw Error("bad_backup", "node={} appears twice", node.id());
    }
    check_fields(node);
  }
  if (const auto error = find_entry_error(backup.policy())) {
    throw Error("bad_backup", "{}", error->get_message());
  }
  check_order_fields("playback_keys", backup.policy().playback_keys().version(), {});
  return backup;
}

void check_backup(const pb::Backup& backup, const StoredRecords& stored) {
  std::set<NodeId> node_ids = stored.node_ids;
  for (const pb::NodeInfo& node : backup.nodes()) {
    if (!node_ids.insert(node.id()).second) continue;
    if (stored.controller_ids.contains(node.id())) {
      throw Error("bad_backup", "node={} has the id of a controller", node.id());
    }
    if (node_ids.size() > kMaxNodeCount) {
      throw Error("bad_backup", "the limit is {} nodes", kMaxNodeCount);
    }
  }
  std::size_t name_count = stored.channels.size();
  std::map<ChannelId, std::string_view> names_by_id;
  for (const pb::ChannelConfig& config : backup.channels()) {
    const pb::ChannelConfig* stored_config = find_stored_channel(stored, config.name());
    const auto error = find_entry_error(config, stored_config,
                                        [&](const NodeId& id) { return node_ids.contains(id); });
    if (error) throw Error("bad_backup", "{}", error->get_message());
    if (stored_config == nullptr && ++name_count > kMaxChannelNameCount) {
      throw Error("bad_backup", "the limit is {} channel names", kMaxChannelNameCount);
    }
    for (const ChannelId id : list_channel_ids(config)) {
      if (!names_by_id.emplace(id, config.name()).second) {
        throw Error("bad_backup", "id={} appears twice", id);
      }
    }
  }
  for (const auto& [name, config] : stored.channels) {
    for (const ChannelId id : list_channel_ids(*config)) {
      const auto restored = names_by_id.find(id);
      if (restored == names_by_id.end() || restored->second == name) continue;
      throw Error("bad_backup", "id={} of channel={} belongs to channel={}", id, restored->second,
                  name);
    }
  }
}

bool has_common_channel(const pb::Backup& backup, const StoredRecords& stored) {
  return std::ranges::any_of(backup.channels(), [&](const pb::ChannelConfig& config) {
    const pb::ChannelConfig* other = find_stored_channel(stored, config.name());
    return other != nullptr && (is_successor(config, *other) || is_successor(*other, config));
  });
}

bool has_common_node(const pb::Backup& backup, const StoredRecords& stored) {
  return std::ranges::any_of(backup.nodes(), [&](const pb::NodeInfo& node) {
    const auto entry = stored.node_hosts.find(node.id());
    return entry != stored.node_hosts.end() && entry->second == node.host();
  });
}

Restoration::Restoration(const std::string& body) : backup_(parse_backup(body)) {}

std::optional<std::string> Restoration::advance_writes(ClusterState& state, StoreVerifier& verifier,
                                                       MonotonicTime now) {
  // The check reads every stored channel, so a large store repeats it less often.
  if (check_throttle_.try_acquire(
          now, kCheckIntervalPerChannel * state.get_mirror().get_channels().size())) {
    const StoredRecords stored = list_stored_records(state.get_mirror());
    check_backup(backup_, stored);
    if (!std::exchange(has_checked_origin_, true)) check_origin(backup_, stored);
  }
  if (!was_store_complete_) was_store_complete_ = verifier.is_store_complete();
  const std::uint32_t level = backup_.protocol_level();
  if (level > state.get_mirror().get_protocol_level()) {
    check_protocol_level(state.get_self(), level);
    if (std::optional<Error> error = find_upgrade_error(state, level)) throw *std::move(error);
    state.get_mirror().raise_protocol_level(level);
    return std::nullopt;
  }
  if (!restore_nodes(state, verifier) || !restore_playback_keys(state, verifier) ||
      !restore_channels(state, verifier) || !import_pages(backup_.policy(), state.get_mirror())) {
    return std::nullopt;
  }
  // The era that a restore starts follows no loss.
  if (*was_store_complete_ && !state.get_mirror().is_marked_complete()) {
    state.get_mirror().mark_complete("restore");
    return std::nullopt;
  }
  return nlohmann::json{{"restored_nodes", restored_nodes_},
                        {"restored_channels", restored_channels_},
                        {"stored_channel_count", state.get_mirror().get_channels().size()}}
      .dump();
}

bool Restoration::restore_nodes(ClusterState& state, StoreVerifier& verifier) {
  const StoreMirror& mirror = state.get_mirror();
  bool is_complete = true;
  for (pb::NodeInfo& node : *backup_.mutable_nodes()) {
    const auto* stored = mirror.find_node(node.id());
    if (stored != nullptr && !is_later_entry(node, stored->record.info())) continue;
    if (!verifier.ensure_era_above(node.version())) return false;
    is_complete = false;
    if (!mirror.can_write_node(node.id())) continue;
    node.set_suppressed(true);  // A missing node would have registered if it were up.
    restored_nodes_.insert(node.id());
    state.restore_node(create_merged_record(node, mirror));
  }
  return is_complete;
}

bool Restoration::restore_playback_keys(ClusterState& state, StoreVerifier& verifier) const {
  StoreMirror& mirror = state.get_mirror();
  const pb::PlaybackKeySet& key_set = backup_.policy().playback_keys();
  if (!has_later_change(key_set, mirror.get_playback_keys())) return true;
  if (verifier.ensure_era_above(key_set.version())) {
    mirror.write_playback_keys(merge_key_sets(mirror.get_playback_keys(), key_set));
  }
  return false;
}

bool Restoration::restore_channels(ClusterState& state, StoreVerifier& verifier) {
  const StoreMirror& mirror = state.get_mirror();
  bool is_complete = true;
  for (const pb::ChannelConfig& config : backup_.channels()) {
    const pb::ChannelRecord* stored = mirror.find_channel(config.name());
    if (stored != nullptr && !is_later_entry(config, stored->config())) continue;
    if (!verifier.ensure_era_above(config.version())) return false;
    is_complete = false;
    if (!mirror.can_write_channel(config.name())) continue;
    restored_channels_.insert(config.name());
    state.restore_channel(create_merged_record(config, mirror));
  }
  return is_complete;
}

}  // namespace vmesh::control
