#include "control/admin_operation.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "control/admin_json.h"
#include "core/channel.h"
#include "core/stream_key.h"
#include "node/channel_description.h"
#include "source/publish_address.h"

namespace vmesh::control {

void AdminOperation::query_replicas(ControllerContext& context, ChannelId channel_id,
                                    const pb::Membership& membership) {
  // Most waits are short, and a long one should cause few reports.
  const Duration interval =
      std::clamp<Duration>((context.get_time() - start_time) / 8, 25ms, 500ms);
  if (!query_throttle.try_acquire(context.get_time(), interval)) return;
  pb::ControlMessage query;
  query.set_replica_query(channel_id);
  for (const NodeId& node_id : membership.replicas()) context.send(node_id, query);
}

void AdminOperation::query_statuses(ControllerContext& context, ChannelId channel_id,
                                    Version version, const pb::Membership& membership) {
  if (std::exchange(inspected_id, channel_id) != channel_id) {
    status_token = context.generate_token();
    status_throttle.reset();
    replies.clear();
  }
  if (!status_throttle.try_acquire(context.get_time(), node::kStatusResendInterval)) return;
  pb::Message message;
  message.set_channel_id(channel_id);
  message.set_config_version(version);
  message.mutable_log()->mutable_status_request()->set_token(status_token);
  for (const NodeId& node_id : get_members(membership)) {
    if (!replies.contains(node_id)) context.emit(SendMessage{node_id, Lane::kStream, message});
  }
}

bool is_established(const pb::ChannelRecord* record) {
  return record != nullptr && !record->config().deleted() &&
         (record->config().initialized() || record->recovering());
}

bool is_same_channel(const pb::ChannelRecord* stored, const pb::ChannelRecord& target) {
  return stored != nullptr && !stored->config().deleted() &&
         get_first_key_hash(*stored) == get_first_key_hash(target);
}

AdminReply create_error_reply(int status, const Error& error) {
  return {status, format_error(error)};
}

AdminReply create_unknown_channel_reply(const std::string& name) {
  return create_error_reply(404, Error("unknown_channel", "channel={} does not exist", name));
}

AdminReply create_no_node_reply() {
  return create_error_reply(503, Error("unavailable", "this controller hears no node"));
}

AdminReply create_incomplete_store_reply() {
  return create_error_reply(
      503, Error("unavailable",
                 "etcd was restored or emptied, and may lack records that nodes in two or more "
                 "cabinets have not uploaded; start those nodes, or run `vmesh cluster "
                 "accept-store` if they are lost for good"));
}

std::string format_stream_key(const pb::ChannelConfig& config, const std::string& stream_key) {
  nlohmann::json body = {{"channel", config.name()}, {"stream_key", stream_key}};
  if (config.codec() == pb::CODEC_H264) {
    const SrtCredentials credentials = derive_srt_credentials(stream_key);
    body["srt_stream_id"] = source::format_srt_stream_id(config.name(), credentials.token);
    body["srt_passphrase"] = credentials.passphrase;
  }
  return body.dump();
}

}  // namespace vmesh::control
