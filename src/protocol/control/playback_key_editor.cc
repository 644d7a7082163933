#include "control/playback_key_editor.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "control/admin_operation.h"
#include "control/playback_records.h"
#include "core/channel.h"
#include "core/digest.h"
#include "core/playback.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

constexpr Duration kRequestInterval = 100ms;
constexpr std::size_t kMaxRoundNodeCount = 64;  // Each may need a handshake.
// Covers another controller's watch of etcd, and a node's next report to it.
constexpr Duration kPropagationDelay = 2s;
constexpr Duration kDeletionTimeout = kOperationTimeout - 1s;

const pb::PlaybackKey* find_key(const pb::PlaybackKeySet& key_set, const std::string& id) {
  const auto key = std::ranges::find(key_set.keys(), id, &pb::PlaybackKey::id);
  return key == key_set.keys().end() ? nullptr : &*key;
}

Json describe_key(const pb::PlaybackKey& key) {
  return {{"id", key.id()},
          {"public_key_pem", key.public_key_pem()},
          {"created_unix_time_ms", key.creation_unix_time_ms()}};
}

}  // namespace

KeyDeletionSync::KeyDeletionSync(ControllerContext& context, const ClusterState& state)
    : context_(context), state_(state) {
  pb::DirectorySync& request = *request_.mutable_sync_request();
  request.set_store_era(state.get_mirror().get_era());
  request.set_token(context.generate_token());
  *request.mutable_entries()->mutable_policy()->mutable_playback_keys() =
      state.get_mirror().get_playback_keys();
  for (const auto& [name, entry] : state.get_mirror().get_channels()) {
    const pb::ChannelConfig& config = entry.record.config();
    if (is_signed(config) && config.initialized()) memberships_.emplace(name, config.membership());
  }
}

bool KeyDeletionSync::advance_requests() {
  if (!request_throttle_.try_acquire(context_.get_time(), kRequestInterval)) {
    return memberships_.empty();
  }
  const auto is_synced = [&](const NodeId& id) { return synced_ids_.contains(id); };
  std::erase_if(memberships_,
                [&](const auto& entry) { return has_quorum(entry.second, is_synced); });
  std::size_t asked_count = 0;
  for (const auto& [name, membership] : memberships_) {
    for (const NodeId& node_id : get_members(membership)) {
      if (is_synced(node_id) || !state_.get_monitor().is_up(node_id) ||
          !backoff_.try_acquire(node_id, context_.get_time())) {
        continue;
      }
      context_.send(node_id, request_);
      if (++asked_count == kMaxRoundNodeCount) return false;
    }
  }
  return memberships_.empty();
}

bool KeyDeletionSync::handle_response(const NodeId& source, const pb::DirectorySync& response) {
  if (response.token() != request_.sync_request().token()) return false;
  synced_ids_.insert(source);
  return true;
}

AdminReply PlaybackKeyEditor::list_keys() const {
  std::multimap<std::string, Json> keys_by_id;
  for (const pb::PlaybackKey& key : state_.get_mirror().get_playback_keys().keys()) {
    keys_by_id.emplace(key.id(), describe_key(key));
  }
  Json keys = Json::array();
  for (auto& [id, key] : keys_by_id) keys.push_back(std::move(key));
  return {200, Json{{"keys", std::move(keys)}}.dump()};
}

std::optional<AdminReply> PlaybackKeyEditor::advance_creation(AdminOperation& operation) {
  StoreMirror& mirror = state_.get_mirror();
  const pb::PlaybackKeySet& key_set = mirror.get_playback_keys();
  pb::PlaybackKey& key = operation.playback_key;
  if (const pb::PlaybackKey* stored = find_key(key_set, key.id())) {
    if (stored->public_key_pem() != key.public_key_pem()) {
      return create_error_reply(
          409, Error("key_exists", "id={} already names another playback key", key.id()));
    }
    if (!operation.rotation_time) operation.rotation_time = context_.get_time();
    if (context_.get_time() - *operation.rotation_time < kPropagationDelay) return std::nullopt;
    return AdminReply{200, describe_key(*stored).dump()};
  }
  if (operation.rotation_time || std::ranges::count(key_set.deleted_serials(), key.serial()) != 0) {
    return create_error_reply(409,
                              Error("conflict", "a concurrent request deleted id={}", key.id()));
  }
  if (key_set.keys_size() >= kMaxPlaybackKeyCount ||
      key_set.deleted_serials_size() >= kMaxDeletedKeyCount) {
    return create_error_reply(
        507, Error("too_many_keys", "the limits are {} playback keys, and {} deleted ones",
                   kMaxPlaybackKeyCount, kMaxDeletedKeyCount));
  }
  if (key.serial() == 0) {
    key.set_serial(context_.generate_token());
    key.set_session_secret(compute_sha256(operation.request.stream_key));
    key.set_creation_unix_time_ms(operation.request.unix_time_ms);
  }
  pb::PlaybackKeySet addition;
  *addition.add_keys() = key;
  mirror.write_playback_keys(merge_key_sets(key_set, addition), [this, id = key.id()] {
    context_.emit(Event{.name = "playback_key_created", .detail = "id=" + id});
  });
  return std::nullopt;
}

// The request may repeat one that has timed out, so even 404 waits for the replicas.
std::optional<AdminReply> PlaybackKeyEditor::advance_deletion(AdminOperation& operation) {
  StoreMirror& mirror = state_.get_mirror();
  const std::string& id = operation.playback_key.id();
  const pb::PlaybackKeySet& key_set = mirror.get_playback_keys();
  if (const pb::PlaybackKey* key = find_key(key_set, id); key != nullptr && !operation.key_sync) {
    operation.was_stored = true;
    pb::PlaybackKeySet deletion;
    deletion.add_deleted_serials(key->serial());
    mirror.write_playback_keys(merge_key_sets(key_set, deletion), [this, id] {
      context_.emit(Event{.name = "playback_key_deleted", .detail = "id=" + id});
    });
    return std::nullopt;
  }
  if (!key_set.deleted_serials().empty()) {
    if (!operation.key_sync) operation.key_sync.emplace(context_, state_);
    if (!operation.key_sync->advance_requests()) {
      if (context_.get_time() - operation.start_time < kDeletionTimeout) return std::nullopt;
      return create_error_reply(
          503, Error("unavailable",
                     "etcd has no key with id={}, but two replicas of channel={} did not save "
                     "that, so a node without a controller may still accept it there",
                     id, operation.key_sync->get_waiting_channel()));
    }
  }
  if (operation.was_stored) return AdminReply{200, Json{{"id", id}, {"deleted", true}}.dump()};
  return create_error_reply(404, Error("unknown_key", "id={} names no playback key", id));
}

}  // namespace vmesh::control
