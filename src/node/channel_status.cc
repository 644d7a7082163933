#include "node/channel_status.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "delivery/variants.h"
#include "ingest/session.h"
#include "log/candidate.h"

namespace vmesh::node {
namespace {

using Json = nlohmann::ordered_json;
using Replies = std::map<NodeId, pb::ReplicaStatus>;

constexpr Duration kResendInterval = 100ms;
constexpr Duration kLastReplicaTimeout = 120ms;
constexpr Duration kQuorumTimeout = 900ms;

struct LogView {
  const pb::LogStatus* latest = nullptr;  // The status with the most recent tail.
  const pb::LiveEdge* live_edge = nullptr;
  bool lease_live = false;
};

LogView merge_statuses(const pb::ChannelConfig& config, const Replies& replies, LogNumber number) {
  LogView view;
  for (const auto& [node_id, reply] : replies) {
    const pb::LogStatus& status = reply.logs(static_cast<int>(number));
    if (view.latest == nullptr ||
        log::get_position(status.tail()) > log::get_position(view.latest->tail())) {
      view.latest = &status;
    }
    if (view.live_edge == nullptr || status.live_edge().log_index() > view.live_edge->log_index()) {
      view.live_edge = &status.live_edge();
    }
  }
  view.lease_live = has_quorum(config.membership(), [&](const NodeId& node_id) {
    const auto reply = replies.find(node_id);
    return reply != replies.end() && reply->second.logs(static_cast<int>(number)).lease_live();
  });
  return view;
}

Json describe_rendition(const pb::ChannelConfig& config, LogNumber number, const LogView& view) {
  const pb::RenditionConfig& rendition = get_rendition(config, number);
  const pb::LogSummary& tail = view.latest->tail();
  // Before the first lease, the placed primary is shown.
  const NodeId& primary = tail.index() == 0 && !rendition.candidates().empty()
                              ? rendition.candidates(0)
                              : tail.epoch_start().holder();
  Json standbys = Json::array();
  for (const NodeId& candidate : rendition.candidates()) {
    if (candidate != primary) standbys.push_back(candidate);
  }
  const char* state = !view.lease_live           ? "no_primary"
                      : view.live_edge->paused() ? "paused"
                                                 : "live";
  Json description = {
      {"primary", primary},
      {"standbys", standbys},
      {"epoch", tail.epoch()},
      {"next_sequence", view.live_edge->next_sequence()},
      {"state", state},
      {"name", format_rendition_name(rendition.name(), view.live_edge->generation())},
      {"epoch_cause", tail.epoch_start().cause()}};
  if (const std::string& error = tail.state().checkpoint().encoder_error(); !error.empty()) {
    description["last_error"] = error;
  }
  if (const auto reason = delivery::find_unlisted_reason(config, number, *view.live_edge)) {
    description["unlisted_reason"] = *reason;
  }
  return description;
}

Json describe_replica(const pb::ReplicaStatus& status) {
  std::uint64_t segment_count = 0;
  for (const pb::LogStatus& log : status.logs()) {
    for (const pb::SequenceRange& range : log.stored_segments()) {
      segment_count += range.end() - range.begin();
    }
  }
  const char* state = status.active() ? "active" : status.intact() ? "reconciling" : "empty";
  Json replica = {{"state", state}, {"segment_count", segment_count}};
  if (!status.disk_error().empty()) replica["disk_error"] = status.disk_error();
  return replica;
}

Json describe_channel(const pb::ChannelConfig& config, const Replies& replies) {
  const LogView frames = merge_statuses(config, replies, kFrameLog);
  const pb::LogSummary& tail = frames.latest->tail();
  const bool on_air = frames.lease_live && tail.state().frames().open() &&
                      tail.epoch_start().cause() == ingest::kPublishCause;
  Json channel = {{"channel", config.name()},
                  {"codec", get_codec_name(config.codec())},
                  {"ingest", on_air ? Json(tail.epoch_start().holder()) : Json()},
                  {"replicas", config.membership().replicas()}};
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::RenditionConfig& rendition = get_rendition(config, number);
    channel["renditions"][rendition.name()] =
        describe_rendition(config, number, merge_statuses(config, replies, number));
  }
  for (const NodeId& node_id : get_members(config.membership())) {
    channel["replica_states"][node_id] = replies.contains(node_id)
                                             ? describe_replica(replies.at(node_id))
                                             : Json{{"state", "unreachable"}};
  }
  return channel;
}

}  // namespace

void ChannelStatusService::handle_request(const ChannelStatusRequest& request) {
  resolver_.resolve_channel(request.channel, [this, request](Resolution resolution) {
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
  if (advance(query->first, query->second)) queries_.erase(query);
}

void ChannelStatusService::handle_tick() {
  for (auto query = queries_.begin(); query != queries_.end();) {
    query = advance(query->first, query->second) ? queries_.erase(query) : std::next(query);
  }
}

bool ChannelStatusService::advance(std::uint64_t token, Query& query) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(query.channel_id);
  if (config == nullptr) {
    respond_with_error(query.request_id, 404, "unknown_channel", "the channel was deleted");
    return true;
  }
  const Duration age = context_.get_time() - query.start_time;
  const auto has_replied = [&](const NodeId& node_id) { return query.replies.contains(node_id); };
  // One replica's view is shown only if it is not this node's own, which may be the one cut off.
  const bool has_remote_reply = query.replies.size() > query.replies.count(context_.get_node_id());
  if (std::ranges::all_of(get_members(config->membership()), has_replied) ||
      (age >= kLastReplicaTimeout && has_quorum(config->membership(), has_replied)) ||
      (age >= kQuorumTimeout && has_remote_reply)) {
    context_.emit(
        AdminResponse{query.request_id, 200, describe_channel(*config, query.replies).dump()});
    return true;
  }
  if (age >= kQuorumTimeout) {
    respond_with_error(query.request_id, 503, "unavailable",
                       fmt::format("no other replica of channel {} answered", config->name()));
    return true;
  }
  if (query.send_throttle.try_acquire(context_.get_time(), kResendInterval)) {
    pb::LogMessage body;
    body.mutable_status_request()->set_token(token);
    log::send_to_replicas(context_, {query.channel_id, kFrameLog}, body);
  }
  return false;
}

void ChannelStatusService::respond_with_error(RequestId request_id, int status,
                                              std::string_view code, const std::string& message) {
  const Json body = {{"code", code}, {"message", message}};
  context_.emit(
      AdminResponse{request_id, status, body.dump(-1, ' ', false, Json::error_handler_t::replace)});
}

}  // namespace vmesh::node
