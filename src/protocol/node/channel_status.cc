#include "node/channel_status.h"

#include <fmt/format.h>

#include "control/channel_update.h"
#include "core/channel.h"
#include "core/error_json.h"
#include "log/candidate.h"
#include "node/channel_description.h"

namespace vmesh::node {

void ChannelStatusService::handle_request(const ChannelStatusRequest& request) {
  agent_.resolve_channel(request.channel, [this, request](Resolution resolution) {
    const pb::ChannelConfig* config = context_.get_directory().find_channel(request.channel);
    if (resolution == Resolution::kUnknown) {
      respond_with_error(request.request_id, 404, "unknown_channel",
                         fmt::format("channel {} does not exist", request.channel));
    } else if (config == nullptr) {
      respond_with_error(
          request.request_id, 503, "unavailable",
          fmt::format("no controller confirmed whether channel {} exists", request.channel));
    } else {
      queries_[context_.generate_token()] = {request.request_id, config->id(), context_.get_time()};
      handle_tick();
    }
  });
}

void ChannelStatusService::handle_reply(const NodeId& source, const pb::ReplicaStatus& status) {
  const auto query = queries_.find(status.request_token());
  if (query == queries_.end()) return;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(query->second.channel_id);
  if (config != nullptr && static_cast<LogNumber>(status.logs_size()) == get_log_count(*config)) {
    query->second.replies[source] = status;
  }
  if (try_answer_query(query->first, query->second)) queries_.erase(query);
}

void ChannelStatusService::handle_tick() {
  for (auto query = queries_.begin(); query != queries_.end();) {
    query =
        try_answer_query(query->first, query->second) ? queries_.erase(query) : std::next(query);
  }
}

bool ChannelStatusService::try_answer_query(std::uint64_t token, Query& query) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(query.channel_id);
  if (config == nullptr) {
    respond_with_error(query.request_id, 404, "unknown_channel", "the channel was deleted");
    return true;
  }
  if (!is_valid_name(config->name())) {  // Its id now names an archived generation.
    respond_with_error(query.request_id, 503, "unavailable",
                       "the channel continues in a new generation");
    return true;
  }
  const Duration age = context_.get_time() - query.start_time;
  // One replica's view is shown only if it is not this node's own, which may be the one cut off.
  const bool has_remote_reply = query.replies.size() > query.replies.count(context_.get_node_id());
  if (has_enough_replies(*config, query.replies, age) ||
      (age >= kStatusQuorumTimeout && has_remote_reply)) {
    context_.emit(
        AdminResponse{query.request_id, 200,
                      format_channel_status(*config, query.replies, agent_.has_controller()),
                      control::compute_etag(*config)});
    return true;
  }
  if (age >= kStatusQuorumTimeout) {
    respond_with_error(
        query.request_id, 503, "unavailable",
        fmt::format("channel {} is stalled, or this node is cut off: no remote node of "
                    "replicas=[{}] answered",
                    config->name(), fmt::join(config->membership().replicas(), ",")));
    return true;
  }
  if (query.send_throttle.try_acquire(context_.get_time(), kStatusResendInterval)) {
    pb::LogMessage body;
    body.mutable_status_request()->set_token(token);
    log::send_to_replicas(context_, {query.channel_id, kFrameLog}, body);
  }
  return false;
}

void ChannelStatusService::respond_with_error(RequestId request_id, int status,
                                              std::string_view code, const std::string& message) {
  context_.emit(AdminResponse{request_id, status, format_error_json(code, message)});
}

}  // namespace vmesh::node
