#include "control/admin_operation.h"

#include <nlohmann/json.hpp>

#include "control/admin_json.h"
#include "core/stream_key.h"
#include "source/publish_address.h"

namespace vmesh::control {

void AdminOperation::query_replicas(ControllerContext& context, const pb::ChannelConfig& config) {
  if (!push_throttle.try_acquire(context.get_time(), kPushInterval)) return;
  pb::ControlMessage query;
  query.set_replica_query(config.id());
  for (const NodeId& node_id : config.membership().replicas()) context.send(node_id, query);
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
