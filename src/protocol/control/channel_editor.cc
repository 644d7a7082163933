#include "control/channel_editor.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "core/channel.h"

namespace vmesh::control {
namespace {

// Covers another controller's poll of etcd, and a node's next report to it.
constexpr Duration kKeyPropagationDelay = 2s;

}  // namespace

std::optional<AdminReply> ChannelEditor::advance_end(AdminOperation& operation,
                                                     const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  if (!is_established(stored)) return create_unknown_channel_reply(name);
  if (!operation.target) operation.target = *stored;
  const pb::ChannelConfig& config = stored->config();
  const std::uint32_t end_count = operation.target->config().end_count() + 1;
  if (config.end_count() < end_count) {
    pb::ChannelRecord record = *stored;
    record.mutable_config()->set_end_count(end_count);
    state_.write_channel(record, {"broadcast_ended"});
    return std::nullopt;
  }
  for (const NodeId& node_id : config.membership().replicas()) {
    if (state_.get_reports().get_replica(config.id(), node_id).end_count() >= end_count) {
      return AdminReply{200, nlohmann::json{{"channel", name}, {"ended", true}}.dump()};
    }
  }
  operation.query_replicas(context_, config);
  return std::nullopt;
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
  pb::ChannelRecord record = *stored;
  record.set_first_stream_key_hash(get_first_key_hash(*stored));
  operation.key.set_key(record);
  state_.write_channel(record, {"stream_key_rotated"});
  return std::nullopt;
}

}  // namespace vmesh::control
