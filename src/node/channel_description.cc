#include "node/channel_description.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "core/channel.h"
#include "core/error.h"
#include "delivery/variants.h"
#include "ingest/session.h"
#include "log/record_log.h"

namespace vmesh::node {
namespace {

using Json = nlohmann::ordered_json;
using Replies = std::map<NodeId, pb::ReplicaStatus>;

constexpr Duration kMaxFrameAge = 2s;
constexpr Sequence kMaxSegmentLag = 1;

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

// Collects why a channel is not in full service. Its state is the worst effect of a problem.
class Diagnosis {
 public:
  Diagnosis(const pb::ChannelConfig& config, const Replies& replies)
      : config_(config), replies_(replies), frames_(merge_statuses(config, replies, kFrameLog)) {
    if (!check_replicas()) return;  // Without a quorum, every lease is vacant as a consequence.
    check_ingest();
    for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
      check_rendition(number);
    }
  }

  [[nodiscard]] std::string_view get_state() const {
    if (worst_impact_ >= kShed) return kImpactNames.at(worst_impact_);
    return frames_.latest->tail().state().frames().open() ? "live" : "off_air";
  }
  [[nodiscard]] const Json& get_problems() const { return problems_; }

 private:
  enum Impact : std::uint8_t { kDegraded, kShed, kStalled };
  static constexpr std::array kImpactNames = {"degraded", "shed", "stalled"};

  void add_problem(Impact impact, const Error& error) {
    worst_impact_ = std::max(worst_impact_, impact);
    problems_.push_back({{"code", error.get_code()},
                         {"impact", kImpactNames.at(impact)},
                         {"message", error.get_message()}});
  }

  // Returns true if a quorum can accept frames.
  bool check_replicas() {
    std::set<NodeId> usable;
    for (const NodeId& node_id : get_members(config_.membership())) {
      const auto reply = replies_.find(node_id);
      if (reply == replies_.end()) {
        add_problem(kDegraded, Error("replica_unreachable", "replica {} does not answer", node_id));
      } else if (!reply->second.disk_error().empty()) {
        add_problem(kDegraded, Error("replica_disk", "the disk of replica {} is unavailable: {}",
                                     node_id, reply->second.disk_error()));
      } else if (reply->second.active()) {
        usable.insert(node_id);
      } else {
        add_problem(kDegraded,
                    Error(reply->second.intact() ? "replica_reconciling" : "replica_empty",
                          "replica {} has {}, and votes once both other replicas have answered it",
                          node_id, reply->second.intact() ? "restarted" : "no data"));
      }
    }
    if (has_quorum(config_.membership(), [&](const NodeId& id) { return usable.contains(id); })) {
      return true;
    }
    add_problem(kStalled, Error("no_quorum",
                                "{} replicas are usable, expected at least 2; restore the others, "
                                "or run `vmesh channel recover` if their data is lost",
                                usable.size()));
    return false;
  }

  void check_ingest() {
    const pb::LogSummary& tail = frames_.latest->tail();
    if (!tail.state().frames().open()) return;
    Duration frame_age = Duration::max();
    for (const auto& [node_id, reply] : replies_) {
      if (!reply.active()) continue;
      frame_age = std::min<Duration>(frame_age, std::chrono::milliseconds(reply.frame_age_ms()));
    }
    if (frame_age < kMaxFrameAge) return;
    add_problem(kStalled, Error(frames_.lease_live ? "broadcaster_silent" : "broadcaster_gone",
                                "the last frame arrived {:.1f} s ago at {}, and the broadcaster {}",
                                to_seconds(frame_age), tail.epoch_start().holder(),
                                frames_.lease_live ? "is still connected" : "has not reconnected"));
  }

  void check_rendition(LogNumber number) {
    const pb::RenditionConfig& rendition = get_rendition(config_, number);
    const LogView view = merge_statuses(config_, replies_, number);
    const pb::LogSummary& tail = view.latest->tail();
    const Sequence input_sequence = frames_.latest->tail().state().frames().next_sequence();
    if (!view.lease_live) {
      add_problem(
          kStalled,
          Error("no_primary", "none of candidates=[{}] holds the lease of {} after epoch={}",
                fmt::join(rendition.candidates(), ","), rendition.name(), tail.epoch()));
    } else if (view.live_edge->paused()) {
      add_problem(kShed, Error("cpu_overload",
                               "{} is paused: its primary {} lacks CPU, no standby has spare "
                               "cores, or it is still catching up",
                               rendition.name(), tail.epoch_start().holder()));
    } else if (view.live_edge->next_sequence() + kMaxSegmentLag < input_sequence) {
      add_problem(
          kStalled,
          Error("rendition_lagging", "{} is {} segments behind its input on {}", rendition.name(),
                input_sequence - view.live_edge->next_sequence(), tail.epoch_start().holder()));
    }
  }

  const pb::ChannelConfig& config_;
  const Replies& replies_;
  LogView frames_;
  Impact worst_impact_ = kDegraded;
  Json problems_ = Json::array();
};

}  // namespace

std::string format_channel_status(const pb::ChannelConfig& config, const Replies& replies) {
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
  const Diagnosis diagnosis(config, replies);
  channel["state"] = diagnosis.get_state();
  channel["problems"] = diagnosis.get_problems();
  channel["epoch_changes"] = describe_epoch_changes(config, replies);
  return channel.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace vmesh::node
