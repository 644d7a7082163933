#include "sim/second_failure.h"

#include <algorithm>

namespace vmesh::sim {
namespace {

constexpr Duration kRestartTimeout = 4s;           // P23.
constexpr Duration kMergeTimeout = 120s;           // P23.
constexpr Duration kCatchUpTimeout = 10s;          // P14.
constexpr std::uint64_t kInFlightFrameCount = 30;  // May be acknowledged just after a failure.

}  // namespace

SecondFailure::SecondFailure(Cluster& cluster, Auditor& auditor, History& history,
                             Workload& workload, FaultInjector& faults)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      random_(environment_.get_plan_random()),
      auditor_(auditor),
      history_(history),
      workload_(workload),
      faults_(faults) {}

void SecondFailure::draw_replicas() {
  channel_ = faults_.draw_channel().name();
  const std::size_t offset = random_.draw_index(3);
  const auto get_replica = [&](std::size_t index) {
    return &cluster_.get_node(get_config().membership().replicas((offset + index) % 3));
  };
  lost_ = get_replica(0);
  restarted_ = get_replica(1);
  other_ = get_replica(2);
  if (random_.draw_bool(0.5)) std::swap(restarted_, other_);
}

const pb::ChannelConfig& SecondFailure::get_config() const {
  return cluster_.get_channels().at(channel_);
}

bool SecondFailure::run() {
  draw_replicas();
  workload_.set_limits({});
  const std::size_t percentile = random_.draw_index(100);
  const bool rolls_back = percentile >= 60;
  if (percentile < 20) {
    restart_process();
  } else {
    rolls_back ? roll_back_disk() : cut_power();
  }
  // The lost cabinet may return at any step of the merge, or after it.
  if (random_.draw_bool(0.3)) {
    std::ignore = environment_.run_until([&] { return get_config().membership().sealed(); },
                                         random_.draw_duration(0s, kMergeTimeout));
    environment_.run_for(random_.draw_duration(0s, random_.draw_element({500ms, 4000ms})));
    faults_.heal_all();
  }
  if (!wait_for_live_edge(kMergeTimeout)) {
    const bool is_sealed = std::ranges::any_of(cluster_.get_channels(), [](const auto& entry) {
      return entry.second.membership().sealed();
    });
    require(rolls_back && is_sealed, "P23", "after {} s: {}", to_seconds(kMergeTimeout),
            workload_.find_lagging_client());
    return false;
  }
  environment_.run_for(random_.draw_duration(0s, 8s));
  faults_.heal_all();
  if (cluster_.get_scenario().loses_survivor && !rolls_back &&
      !get_config().membership().survivors().empty()) {
    lose_survivor();
  }
  environment_.run_for(kCatchUpTimeout);
  return true;
}

void SecondFailure::lose_survivor() {
  environment_.run_for(random_.draw_duration(0s, random_.draw_element({1ms, 3000ms})));
  faults_.crash_or_cut_power(faults_.create_cabinet_target(*other_), FaultInjector::kPermanent);
  const std::uint64_t frame_count = history_.count_acknowledged_frames(channel_);
  require(
      environment_.run_until(
          [&] {
            return history_.count_acknowledged_frames(channel_) > frame_count + kInFlightFrameCount;
          },
          kMergeTimeout),
      "P23", "channel={} did not resume after the loss of survivor {}", channel_, other_->get_id());
  faults_.heal_all();
}

void SecondFailure::lose_cabinet() {
  faults_.crash_or_cut_power(faults_.create_cabinet_target(*lost_), FaultInjector::kPermanent);
}

void SecondFailure::restart_process() {
  lose_cabinet();
  const control::ControllerSettings& settings = cluster_.get_scenario().controller_settings;
  // The second delay hits the joint phase.
  environment_.run_for(random_.draw_bool(0.5) ? random_.draw_duration(0s, 8s)
                                              : settings.node_timeout + settings.replica_timeout +
                                                    random_.draw_duration(0s, 2s));
  const Duration downtime = random_.draw_duration(0s, 2s);
  faults_.crash(faults_.create_node_target(*restarted_), downtime);
  environment_.run_for(downtime);
  const std::uint64_t frame_count = history_.count_acknowledged_frames(channel_);
  require(environment_.run_until(
              [&] { return history_.count_acknowledged_frames(channel_) > frame_count; },
              kRestartTimeout) &&
              wait_for_live_edge(kCatchUpTimeout) && get_config().merges().empty(),
          "P23", "channel={} did not resume after the restart of {}: {}", channel_,
          restarted_->get_id(), workload_.find_lagging_client());
}

void SecondFailure::cut_power() {
  if (random_.draw_bool(0.3)) {
    faults_.isolate(faults_.create_node_target(random_.draw_bool(0.5) ? *other_ : *restarted_), 4s);
  }
  environment_.run_for(random_.draw_duration(0s, 4s));
  lose_cabinet();
  if (random_.draw_bool(0.5)) environment_.run_for(random_.draw_duration(0s, 8s));
  const bool cuts_all = random_.draw_bool(0.5);
  for (const Cabinet& cabinet : cluster_.get_cabinets()) {
    if (cuts_all || std::ranges::count(cabinet.nodes, restarted_) > 0) {
      faults_.cut_power(faults_.create_cabinet_target(*cabinet.nodes.front()),
                        random_.draw_duration(0s, 4s));
    }
  }
  // A survivor or a controller fails again at a step of the merge.
  cluster_.get_context().observe_event = [this](Process&, const Event& event) {
    if ((event.name != "membership_sealed" && event.name != "tails_merged") ||
        !random_.draw_bool(0.3)) {
      return;
    }
    NodeHost& node = random_.draw_bool(0.5) ? *other_ : *restarted_;
    faults_.schedule_fault(random_.draw_duration(0s, random_.draw_element({20ms, 1500ms})),
                           [this, &node] {
                             faults_.crash_or_cut_power(faults_.create_cabinet_target(node),
                                                        random_.draw_duration(0s, 2s));
                           });
  };
  environment_.run_for(4s);
  if (random_.draw_bool(0.3)) run_recover_command();
}

// Any answer is valid, but the command must lose nothing.
void SecondFailure::run_recover_command() {
  environment_.run_for(random_.draw_duration(0s, 12s));
  environment_.trace(TraceLevel::kEvents, "OPERATOR", "channel recover {}", channel_);
  cluster_.get_cabinets()[cluster_.get_cabinet_index(*other_)].controller->send_request(
      {.kind = control::ControlRequest::Kind::kRecoverChannel, .channel = channel_},
      [](const AdminResponse&) {});
}

// The lost replica and the one that is rolled back commit what the third never receives.
void SecondFailure::roll_back_disk() {
  const Duration duration = random_.draw_duration(0s, 4s);
  if (random_.draw_bool(0.5)) {
    isolate_with_primary(*other_, duration);
  } else {
    faults_.isolate(faults_.create_node_target(*other_), duration);
  }
  DiskImage image = restarted_->get_disk().get_image();
  environment_.run_for(duration - std::min<Duration>(duration, 1ms));
  lose_cabinet();
  faults_.replace_image(*restarted_, std::move(image), random_.draw_duration(0s, 2s));
  // Nothing may be lost if the cabinet returns before the merge.
  cluster_.get_context().observe_event = [this, merged = std::set<std::string>()](
                                             Process&, const Event&) mutable {
    for (const auto& [name, config] : cluster_.get_channels()) {
      if (config.merges().empty() || !merged.insert(name).second) continue;
      history_.record_lost_suffix(name);
      auditor_.record_lost_suffix(config.id());
    }
  };
  environment_.run_for(4s);
}

void SecondFailure::isolate_with_primary(NodeHost& lagging, Duration duration) {
  bool is_isolated = false;
  cluster_.get_context().observe_event = [&](Process& primary, const Event& event) {
    if (event.name != "segment_appended" || event.channel != channel_ || is_isolated ||
        &primary == lost_ || &primary == restarted_) {
      return;
    }
    is_isolated = true;
    faults_.isolate({lagging.get_id() + " and " + primary.get_id(), {}, {&lagging, &primary}},
                    duration);
  };
  std::ignore = environment_.run_until([&] { return is_isolated; }, 3s);
  cluster_.get_context().observe_event = nullptr;
}

bool SecondFailure::wait_for_live_edge(Duration timeout) {
  return environment_.run_until([&] { return workload_.find_lagging_client().empty(); }, timeout);
}

}  // namespace vmesh::sim
