#include "node/channel_description.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "control/channel_json.h"
#include "core/cause.h"
#include "core/channel.h"
#include "core/rendition_names.h"
#include "core/session_end.h"
#include "delivery/serving/variants.h"
#include "log/sessions.h"
#include "node/channel_diagnosis.h"

namespace vmesh::node {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kLastReplicaTimeout = 120ms;

Json describe_rendition(const pb::ChannelConfig& config, LogNumber number, const LogView& view,
                        const pb::LiveEdge& source, bool is_session_open) {
  const pb::RenditionConfig& rendition = get_rendition(config, number);
  const pb::LogSummary& tail = view.latest->tail();
  // Off air, the primary is the candidate that the next broadcast wakes first.
  const NodeId& holder = tail.epoch_start().holder();
  const bool is_replaced = (tail.index() == 0 || (!is_session_open && !view.lease_live)) &&
                           !contains_node(rendition.candidates(), holder);
  const NodeId& primary =
      is_replaced && !rendition.candidates().empty() ? rendition.candidates(0) : holder;
  Json standbys = Json::array();
  for (const NodeId& candidate : rendition.candidates()) {
    if (candidate != primary) standbys.push_back(candidate);
  }
  const char* state = !is_session_open                                  ? "off_air"
                      : !view.lease_live                                ? "no_primary"
                      : view.live_edge->idleness() != pb::IDLENESS_NONE ? "idle"
                      : view.live_edge->paused()                        ? "paused"
                                                                        : "live";
  Json description = {{"primary", primary},
                      {"standbys", standbys},
                      {"epoch", tail.epoch()},
                      {"next_sequence", view.live_edge->next_sequence()},
                      {"state", state},
                      {"viewer_count", view.audience},
                      {"name", format_rendition_name(config, number, view.live_edge->generation())},
                      {"epoch_cause", tail.epoch_start().cause()}};
  if (const std::string& error = tail.state().checkpoint().encoder_error(); !error.empty()) {
    description["last_error"] = error;
  }
  const pb::LiveEdge playlist = view.live_edge->idleness() == pb::IDLENESS_NONE
                                    ? *view.live_edge
                                    : delivery::predict_playlist(config, number, 0, source);
  if (const auto reason = delivery::find_unlisted_reason(config, number, playlist)) {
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

bool is_publisher_cause(const std::string& name) {
  return std::ranges::any_of(
      std::array{pb::CAUSE_PUBLISH, pb::CAUSE_PUBLISHER_RESUMED, pb::CAUSE_PUBLISHER_TAKEOVER},
      [&](pb::Cause cause) { return name == get_cause_name(cause); });
}

std::set<NodeId> list_waiting_publishers(const Replies& replies) {
  std::set<NodeId> node_ids;
  for (const auto& [node_id, status] : replies) {
    node_ids.insert(status.waiting_publisher_nodes().begin(),
                    status.waiting_publisher_nodes().end());
  }
  return node_ids;
}

Json describe_last_refusal(const Replies& replies) {
  Json last;
  for (const auto& [node_id, status] : replies) {
    const pb::IngestRefusal& refusal = status.last_refusal();
    if (status.has_last_refusal() &&
        (last.is_null() || last["unix_time_ms"] < refusal.unix_time_ms())) {
      last = {{"code", refusal.code()},
              {"message", refusal.message()},
              {"node", refusal.node()},
              {"unix_time_ms", refusal.unix_time_ms()}};
    }
  }
  return last;
}

// Newest first.
Json describe_epoch_changes(const pb::ChannelConfig& config, const Replies& replies) {
  std::vector<Json> changes;
  for (LogNumber number = kFrameLog; number < get_log_count(config); ++number) {
    const pb::EpochStart& start =
        merge_statuses(config, replies, number).latest->tail().epoch_start();
    for (const pb::EpochChange& change : start.recent_changes()) {
      changes.push_back(
          {{"rendition", number == kFrameLog ? Json() : Json(get_rendition(config, number).name())},
           {"epoch", change.epoch()},
           {"holder", change.holder()},
           {"previous_holder",
            change.previous_holder().empty() ? Json() : Json(change.previous_holder())},
           {"cause", change.cause()},
           {"duration_ms", change.has_duration_ms() ? Json(change.duration_ms()) : Json()},
           {"sequence", change.sequence()},
           {"unix_time_ms", change.unix_time_ms()}});
    }
  }
  std::ranges::reverse(changes);
  std::ranges::stable_sort(changes, std::greater(), [](const Json& change) {
    return change["unix_time_ms"].get<std::int64_t>();
  });
  return changes;
}

}  // namespace

bool has_enough_replies(const pb::ChannelConfig& config, const Replies& replies, Duration age) {
  const auto has_replied = [&](const NodeId& node_id) { return replies.contains(node_id); };
  // Beside a replica that has just restarted, the last reply decides whether there is a quorum.
  const auto is_active = [&](const NodeId& node_id) {
    return has_replied(node_id) && replies.at(node_id).active();
  };
  return std::ranges::all_of(get_members(config.membership()), has_replied) ||
         (age >= kLastReplicaTimeout && has_quorum(config.membership(), is_active));
}

std::string format_channel_status(const pb::ChannelConfig& config, const Replies& replies,
                                  bool controller_answers) {
  const LogView frames = merge_statuses(config, replies, kFrameLog);
  const pb::LogSummary& tail = frames.latest->tail();
  const pb::FrameState& state = tail.state().frames();
  const bool on_air =
      frames.lease_live && state.open() && is_publisher_cause(tail.epoch_start().cause());
  Json channel = {{"channel", config.name()},
                  {"codec", get_codec_name(config.codec())},
                  {"ingest", on_air ? Json(tail.epoch_start().holder()) : Json()},
                  {"replicas", config.membership().replicas()}};
  const LogView source = merge_statuses(config, replies, kSourceLog);
  std::uint64_t viewer_count = 0;
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const LogView view = merge_statuses(config, replies, number);
    channel["renditions"][get_rendition(config, number).name()] =
        describe_rendition(config, number, view, *source.live_edge, state.open());
    viewer_count += view.audience;
  }
  channel["viewer_count"] = viewer_count;
  channel["last_end"] = state.has_end() ? Json(describe_session_end(state.end())) : Json();
  channel["controller_answers"] = controller_answers;
  for (const NodeId& node_id : get_members(config.membership())) {
    channel["replica_states"][node_id] = replies.contains(node_id)
                                             ? describe_replica(replies.at(node_id))
                                             : Json{{"state", "unreachable"}};
  }
  channel.update(diagnose_channel(config, replies));
  const std::optional<pb::InputStatus> input = log::find_input_status(state);
  channel["input"] = input ? Json(control::describe_input(*input)) : Json();
  channel.update(Json(control::describe_settings(config)));
  channel["ingest_role"] =
      !on_air ? Json() : Json(tail.state().frames().takeover().is_backup() ? "backup" : "main");
  channel["waiting_ingest"] = list_waiting_publishers(replies);
  channel["last_refusal"] = describe_last_refusal(replies);
  channel["epoch_changes"] = describe_epoch_changes(config, replies);
  return channel.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace vmesh::node
