#include "control/channel_editor.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "control/channel_json.h"
#include "control/channel_request.h"
#include "control/setting_names.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

// Covers another controller's poll of etcd, and a node's next report to it.
constexpr Duration kKeyPropagationDelay = 2s;
constexpr int kMaxUpdateTokenCount = 16;

// Replicas grant leases and confirm playlists without a controller, so each quorum must know these.
bool restricts_access(Setting setting) {
  return setting == pb::SettingStamp::SETTING_SUSPENDED ||
         setting == pb::SettingStamp::SETTING_PLAYBACK;
}

// Must precede each write, since an update may come between two attempts.
std::optional<AdminReply> check_precondition(const ControlRequest& request,
                                             const pb::ChannelConfig& config) {
  if (matches_etag(request.if_match, config)) return std::nullopt;
  return create_error_reply(
      412, Error("precondition_failed", "If-Match is {:.80}, but channel={} has the ETag {}",
                 request.if_match, request.channel, compute_etag(config)));
}

RepairStep describe_update(const ChannelUpdate& update, const pb::ChannelConfig& config) {
  const nlohmann::json values = describe_settings(config);
  std::vector<std::string> fields;
  for (const Setting setting : update.settings) {
    const std::string name(kSettingNames.at(setting));
    fields.push_back(name + '=' + values.at(name).dump());
  }
  return {"channel_updated", fmt::format("{}", fmt::join(fields, ", "))};
}

}  // namespace

std::optional<AdminReply> ChannelEditor::advance_update(AdminOperation& operation,
                                                        const pb::ChannelRecord* stored) {
  const ControlRequest& request = operation.request;
  if (!is_established(stored) ||
      (operation.target && !is_same_channel(stored, *operation.target))) {
    return create_unknown_channel_reply(request.channel);
  }
  if (!operation.target) {
    operation.target = *stored;
    operation.token = context_.generate_token();
  }
  const pb::ChannelConfig& config = stored->config();
  operation.is_done |= std::ranges::count(stored->update_tokens(), operation.token) > 0;
  if (!operation.is_done) {
    ChannelUpdate update;
    try {
      update = parse_update_request(request.body, config.codec());
    } catch (const Error& error) {
      return create_error_reply(400, error);
    }
    if (auto refusal = check_precondition(request, config)) return refusal;
    operation.needs_quorum = std::ranges::any_of(update.settings, restricts_access);
    if (!update.settings.empty()) {
      pb::ChannelRecord record = *stored;
      apply_update(update, *record.mutable_config());
      auto& tokens = *record.mutable_update_tokens();
      if (tokens.size() >= kMaxUpdateTokenCount) tokens.erase(tokens.begin());
      tokens.Add(operation.token);
      state_.write_channel(record, describe_update(update, record.config()));
      return std::nullopt;
    }
    operation.is_done = true;
  }
  if (!ladders_.advance_change(operation, *stored)) return std::nullopt;
  return AdminReply{200, describe_settings(config).dump(), compute_etag(config)};
}

std::optional<AdminReply> ChannelEditor::advance_end(AdminOperation& operation,
                                                     const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  if (!is_established(stored)) return create_unknown_channel_reply(name);
  if (!operation.target) operation.target = *stored;
  const pb::ChannelConfig& config = stored->config();
  const std::uint32_t end_count = operation.target->config().end_count() + 1;
  // A change of the ladder ends the broadcast too.
  const auto& archives = config.archives();
  const auto archive =
      std::ranges::find(archives, operation.target->config().id(), &pb::ArchivedGeneration::id);
  operation.is_done |= archive != archives.end() && is_retired(*archive) && config.initialized();
  if (!operation.is_done && is_changing_ladder(config)) return std::nullopt;
  if (!operation.is_done && config.end_count() < end_count) {
    if (auto refusal = check_precondition(operation.request, config)) return refusal;
    pb::ChannelRecord record = *stored;
    record.mutable_config()->set_end_count(end_count);
    state_.write_channel(record, {"broadcast_ended"});
    return std::nullopt;
  }
  for (const NodeId& node_id : config.membership().replicas()) {
    operation.is_done |=
        state_.get_reports().get_replica(config.id(), node_id).end_count() >= end_count;
  }
  if (!operation.is_done) {
    operation.query_replicas(context_, config.id(), config.membership());
    return std::nullopt;
  }
  if (!ladders_.advance_change(operation, *stored)) return std::nullopt;
  return AdminReply{200, nlohmann::json{{"channel", name}, {"ended", true}}.dump()};
}

std::optional<AdminReply> ChannelEditor::advance_deletion(AdminOperation& operation,
                                                          const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  if (!operation.target) {
    if (!is_established(stored)) return create_unknown_channel_reply(name);
    operation.target = *stored;
  }
  if (!is_same_channel(stored, *operation.target)) {
    return AdminReply{200, nlohmann::json{{"channel", name}, {"deleted", true}}.dump()};
  }
  if (auto refusal = check_precondition(operation.request, stored->config())) return refusal;
  operation.target = *stored;  // Its membership may have changed since an earlier attempt.
  state_.write_tombstone(stored->config(), {"channel_deleted"});
  return std::nullopt;
}

std::optional<AdminReply> ChannelEditor::advance_rotation(AdminOperation& operation,
                                                          const pb::ChannelRecord* stored) {
  const ControlRequest& request = operation.request;
  if (!is_established(stored)) return create_unknown_channel_reply(request.channel);
  if (!operation.target) operation.target = *stored;
  operation.key.adopt_key(stored);
  if (operation.key.is_key_of(*stored)) {
    const MonotonicTime now = context_.get_time();
    if (!operation.rotation_time) operation.rotation_time = now;
    if (now - *operation.rotation_time < kKeyPropagationDelay) return std::nullopt;
    return AdminReply{200, format_stream_key(stored->config(), operation.key.get_key())};
  }
  if (stored->config().stream_key_hash() != operation.target->config().stream_key_hash()) {
    return create_error_reply(
        409,
        Error("conflict", "a concurrent request replaced the key of channel={}", request.channel));
  }
  if (auto refusal = check_precondition(request, stored->config())) return refusal;
  pb::ChannelRecord record = *stored;
  record.set_first_stream_key_hash(get_first_key_hash(*stored));
  operation.key.set_key(record);
  state_.write_channel(record, {"stream_key_rotated"});
  return std::nullopt;
}

}  // namespace vmesh::control
