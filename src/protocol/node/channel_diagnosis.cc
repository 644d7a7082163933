#include "node/channel_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "core/channel.h"
#include "core/error.h"
#include "core/time.h"
#include "log/lag_limits.h"
#include "log/sessions.h"

namespace vmesh::node {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kMaxFrameAge = 2s;
constexpr std::uint32_t kMaxReplacementCount = 2;

// Collects why a channel is not in full service. Its state is the worst effect of a problem.
class Diagnosis {
 public:
  Diagnosis(const pb::ChannelConfig& config, const Replies& replies)
      : config_(config), replies_(replies), frames_(merge_statuses(config, replies, kFrameLog)) {
    if (!check_replicas()) return;  // Without a quorum, every lease is vacant as a consequence.
    if (!config.initialized() && !config.archives().empty()) {
      add_problem(
          kStalled,
          Error("generation_changing",
                "generation={} has not started; a new ladder waits for two of "
                "replicas=[{}]; if their data is lost, run `vmesh channel recover`",
                config.generation(),
                fmt::join(config.archives().rbegin()->membership().retiring_replicas(), ",")));
      return;
    }
    if (!config.suspended()) check_ingest();
    check_publishers();
    for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
      check_rendition(number);
    }
  }

  [[nodiscard]] std::string_view get_state() const {
    if (config_.suspended()) return "suspended";
    if (worst_impact_ >= kShed) return kImpactNames.at(worst_impact_);
    const pb::FrameState& state = frames_.latest->tail().state().frames();
    return state.open() ? "live" : state.broadcast().ended() ? "ended" : "off_air";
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

  [[nodiscard]] std::size_t count_cabinets(const std::set<NodeId>& node_ids) const {
    std::set<std::string> cabinets;
    for (const NodeId& node_id : node_ids) {
      const std::string& cabinet = replies_.at(node_id).cabinet();
      cabinets.insert(cabinet.empty() ? node_id : cabinet);
    }
    return cabinets.size();
  }

  [[nodiscard]] bool can_commit(const std::set<NodeId>& node_ids) const {
    return count_cabinets(node_ids) > 1 && has_quorum(config_.membership(), [&](const NodeId& id) {
             return node_ids.contains(id);
           });
  }

  // Returns true if a quorum can accept frames.
  bool check_replicas() {
    std::set<NodeId> usable;
    std::set<NodeId> voting;  // Also those whose disks take no frames.
    for (const NodeId& node_id : get_members(config_.membership())) {
      const auto reply = replies_.find(node_id);
      if (reply != replies_.end() && !reply->second.cabinet_error().empty()) {
        add_problem(kDegraded, Error("replica_cabinet", "replica {} is no independent copy: {}",
                                     node_id, reply->second.cabinet_error()));
      }
      if (reply == replies_.end()) {
        add_problem(kDegraded, Error("replica_unreachable", "replica {} does not answer", node_id));
      } else if (!reply->second.stop_reason().empty()) {
        add_problem(kDegraded, Error("replica_stopped", "replica {} never votes again: {}", node_id,
                                     reply->second.stop_reason()));
      } else if (!reply->second.disk_error().empty()) {
        add_problem(kDegraded, Error("replica_disk", "the disk of replica {} is unavailable: {}",
                                     node_id, reply->second.disk_error()));
        if (reply->second.active()) voting.insert(node_id);
      } else if (reply->second.active()) {
        usable.insert(node_id);
        voting.insert(node_id);
        if (reply->second.backfilling()) {
          add_problem(
              kDegraded,
              Error("replica_backfilling",
                    "replica {} is still copying retained segments from its peers", node_id));
        }
      } else {
        add_problem(kDegraded,
                    Error(reply->second.intact() ? "replica_reconciling" : "replica_empty",
                          "replica {} has {}, and votes once both other replicas have answered it",
                          node_id, reply->second.intact() ? "restarted" : "no data"));
      }
    }
    if (can_commit(usable)) return true;
    if (can_commit(voting)) {
      add_problem(kStalled, Error("no_disk_space",
                                  "{} replicas can store frames, expected at least 2; no data is "
                                  "lost; lower the bitrate, or add or repair disks",
                                  count_cabinets(usable)));
      return false;
    }
    add_problem(kStalled, Error("no_quorum",
                                "{} replicas are usable, expected at least 2; two intact disks "
                                "continue by themselves after merge_timeout; otherwise restore the "
                                "others, or run `vmesh channel recover` if their data is lost",
                                count_cabinets(usable)));
    return false;
  }

  void check_publishers() {
    std::uint32_t count = 0;
    for (const auto& [node_id, reply] : replies_)
      count = std::max(count, reply.recent_replacement_count());
    if (count <= kMaxReplacementCount) return;
    add_problem(kDegraded, Error("competing_publishers",
                                 "publishers replaced each other {} times in the last minute; a "
                                 "second encoder needs role=backup in its URL",
                                 count));
  }

  void check_ingest() {
    const pb::LogSummary& tail = frames_.latest->tail();
    if (!tail.state().frames().open()) return;
    const std::optional<pb::InputStatus> input = log::find_input_status(tail.state().frames());
    if (input && std::chrono::milliseconds(input->lag_ms()) >= log::kMaxInputLag) {
      add_problem(kDegraded, Error("input_lagging",
                                   "the input at {} is {:.1f} s behind real time: the "
                                   "broadcaster's encoder or uplink is too slow",
                                   tail.epoch_start().holder(), input->lag_ms() / 1000.0));
    }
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
    const pb::FrameState& input = frames_.latest->tail().state().frames();
    const Sequence input_sequence = input.next_sequence();
    const bool is_idle = view.live_edge->idleness() != pb::IDLENESS_NONE;
    if (!input.open() && (is_idle || view.live_edge->next_sequence() >= input_sequence)) return;
    if (is_idle && view.lease_live) return;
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
    } else if (view.live_edge->next_sequence() + log::kMaxSegmentLag < input_sequence) {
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

Json diagnose_channel(const pb::ChannelConfig& config, const Replies& replies) {
  const Diagnosis diagnosis(config, replies);
  return {{"state", diagnosis.get_state()}, {"problems", diagnosis.get_problems()}};
}

}  // namespace vmesh::node
