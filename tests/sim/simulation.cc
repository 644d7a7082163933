#include "sim/simulation.h"

#include <algorithm>

#include "core/channel.h"
#include "sim/channel_lifecycle.h"
#include "sim/clip_viewer.h"
#include "sim/cpu_quota.h"
#include "sim/cue_audit.h"
#include "sim/encoder_overload.h"
#include "sim/event_audit.h"
#include "sim/fault_injector.h"
#include "sim/maintenance.h"
#include "sim/priority_audit.h"
#include "sim/recorders.h"
#include "sim/second_failure.h"
#include "sim/shared_bottleneck.h"
#include "sim/signed_playback.h"
#include "sim/small_disks.h"
#include "sim/upgrade_operator.h"

namespace vmesh::sim {
namespace {

constexpr Duration kStartupTimeout = 10s;
constexpr Duration kCatchUpTimeout = 10s;           // P14.
constexpr Duration kRecoveryTimeout = 4s;           // P9.
constexpr Duration kOverloadRecoveryTimeout = 15s;  // P15.
constexpr Duration kHealTimeout = 60s;
constexpr Duration kRepairTimeout = 120s;  // P19.
constexpr Duration kMaxHarmlessOutage = 500ms;
constexpr std::size_t kMaxMovesPerFlapEpisode = 2;
constexpr std::size_t kStandbyCount = 2;

class Simulation {
 public:
  Simulation(Environment& environment, const Scenario& scenario)
      : environment_(environment),
        random_(environment.get_plan_random()),
        scenario_(scenario),
        history_(environment, scenario, auditor_),
        cluster_(environment, scenario, auditor_),
        workload_(cluster_, history_),
        faults_(cluster_, auditor_, workload_) {
    auditor_.attach(cluster_, history_);
  }

  void run() {
    if (scenario_.profile == Profile::kSharedBottleneck) bottleneck_.observe_leases();
    upgrade_.install_first_programs();
    start_cluster();
    switch (scenario_.profile) {
      case Profile::kShortOutages:
        run_short_outages();
        events_.check_no_degradation();
        break;
      case Profile::kSingleFault:
        run_single_fault();
        break;
      case Profile::kFlappingLink:
        run_flapping_link();
        break;
      case Profile::kPermanentLoss:
        run_permanent_loss();
        break;
      case Profile::kDoubleDiskLoss:
        return run_double_disk_loss();
      case Profile::kChaos:
        if (scenario_.has_slow_host) run_slow_host();
        run_chaos();
        break;
      case Profile::kSmallDisks:
        run_small_disks();
        break;
      case Profile::kMaintenance:
        run_maintenance();
        break;
      case Profile::kSecondFailure:
        if (!second_failure_.run()) return;
        wait_for_full_service();
        break;
      case Profile::kDegradedLink:
        run_degraded_link();
        break;
      case Profile::kCpuQuota:
        run_cpu_quota();
        break;
      case Profile::kEncoderOverload:
        run_encoder_overload(cluster_, history_, workload_, faults_);
        wait_for_live_edge("P15", kOverloadRecoveryTimeout);
        wait_for_full_service();
        break;
      case Profile::kOnDemand:
        run_on_demand();
        break;
      case Profile::kChannelLifecycle:
        upgrade_.start_operations();
        lifecycle_.end_broadcasts_with_faults();
        upgrade_.finish_upgrade();
        wait_for_full_service();
        break;
      case Profile::kChannelRecovery:
        lifecycle_.recover_channel(workload_, auditor_);
        wait_for_full_service();
        lifecycle_.check_recovered_segments();
        break;
      case Profile::kSharedBottleneck:
        bottleneck_.run_overload();
        wait_for_full_service();
        break;
    }
    if (scenario_.profile != Profile::kSmallDisks) events_.check_recovery();
    signed_playback_.check_refusals();
    workload_.finish_sessions();
    cues_.check_confirmed_cues();
    upgrade_.check_rollback_is_possible();
    workload_.fetch_retained_segments();
    workload_.fetch_interrupted_parts();
    workload_.check_merged_playlists();
    workload_.set_limits({});
    recorders_.check_recordings();
    if (scenario_.profile == Profile::kChannelLifecycle) {
      lifecycle_.check_ended_playlists();
      lifecycle_.check_deletion();
    }
    events_.check_completeness();
  }

  [[nodiscard]] const Cluster& get_cluster() const { return cluster_; }

 private:
  // Runs until `find_problem` returns an empty string.
  void wait_for_promise(const char* promise, Duration timeout,
                        const std::function<std::string()>& find_problem) {
    const bool holds = environment_.run_until([&] { return find_problem().empty(); }, timeout);
    require(holds, promise, "after {} s: {}", to_seconds(timeout), find_problem());
  }

  void wait_for_live_edge(const char* promise, Duration timeout) {
    wait_for_promise(promise, timeout, [&] { return workload_.find_lagging_client(); });
  }

  void start_cluster() {
    const auto& processes = cluster_.get_context().processes;
    for (const auto& [id, process] : processes) {
      process->set_clock_rate(random_.draw_real(0.9999, 1.0001));
      environment_.schedule(random_.draw_duration(0s, 200ms), [&host = *process] { host.start(); });
    }
    wait_for_promise("startup", kStartupTimeout, [&]() -> std::string {
      const bool is_ready =
          std::ranges::all_of(cluster_.get_nodes(), &NodeHost::is_ready) &&
          std::ranges::all_of(cluster_.get_cabinets(), [](const Cabinet& cabinet) {
            return cabinet.controller->is_ready();
          });
      return is_ready ? "" : "a process is not ready";
    });
    signed_playback_.create_main_key();
    events_.start_consumers();
    workload_.create_channels();
    signed_playback_.start_changes();
    cues_.start_requests();
    recorders_.start_recorders();
    if (scenario_.has_recorders) clip_viewer_.start_requests();
    // Their faults also hit the first acquisition.
    if (scenario_.profile == Profile::kChaos || scenario_.profile == Profile::kChannelLifecycle ||
        scenario_.profile == Profile::kEncoderOverload)
      return;
    wait_for_live_edge("startup", kStartupTimeout);
    events_.check_prompt_starts();
    workload_.set_limits(LivenessLimits{.acknowledgement_stall = 1s, .live_edge_stall = 2500ms});
    environment_.run_for(random_.draw_duration(0s, 4s));
    check_standbys();
    workload_.set_limits(LivenessLimits());
  }

  void run_short_outages() {
    const auto initial_move_counts = count_moves();
    faults_.flap_link(faults_.draw_target(), 10s, kMaxHarmlessOutage);
    environment_.run_for(12s);
    check_move_counts(initial_move_counts, 0);
    wait_for_live_edge("P14", kCatchUpTimeout);
  }

  void run_flapping_link() {
    const auto initial_move_counts = count_moves();
    const Duration duration = random_.draw_duration(10s, 30s);
    faults_.flap_link(faults_.draw_target(), duration, random_.draw_element({1s, 3s}));
    environment_.run_for(duration + kRecoveryTimeout);
    check_move_counts(initial_move_counts, kMaxMovesPerFlapEpisode);
    wait_for_live_edge("P14", kCatchUpTimeout);
  }

  void run_single_fault() {
    const Duration duration = random_.draw_duration(0s, random_.draw_element({2s, 6s, 16s}));
    faults_.inject_local_fault(faults_.draw_target(), duration);
    environment_.run_for(kRecoveryTimeout);
    wait_for_live_edge("P14", kCatchUpTimeout);
    environment_.run_for(std::max<Duration>(duration - 2s, 0s));
    faults_.heal_all();
    wait_for_promise("P19", kRepairTimeout, [&] { return find_missing_copy(); });
    wait_for_live_edge("P14", kCatchUpTimeout);
    check_no_shedding();
  }

  // Lasts for a raid, the idleness after it and the next raid.
  void run_on_demand() {
    for (const MonotonicTime end_time = environment_.get_time() + 130s;
         environment_.get_time() < end_time;) {
      run_single_fault();
      environment_.run_for(random_.draw_duration(0s, 20s));
    }
    workload_.set_limits({});
    for (int count = 0; count < 3; ++count) {
      run_chaos();
      workload_.set_limits({});
    }
    workload_.set_limits(LivenessLimits());
  }

  void run_degraded_link() {
    const auto initial_move_counts = count_moves();
    const Duration duration = random_.draw_duration(4s, 12s);
    faults_.degrade_link(faults_.draw_target(), duration);
    environment_.run_for(duration + kRecoveryTimeout);
    check_move_counts(initial_move_counts, kMaxMovesPerFlapEpisode);
    wait_for_live_edge("P14", kCatchUpTimeout);
    check_no_shedding();
    run_degraded_controller();
  }

  void run_degraded_controller() {
    cluster_.get_context().observe_event = [](Process& process, const Event& event) {
      require(event.name != "node_down", "P18", "{} marked a healthy node down: {}",
              process.get_id(), event.detail);
    };
    ControllerHost* controller = random_.draw_element(cluster_.get_cabinets()).controller;
    for (int count = 0; count < 3; ++count) {
      const Duration duration = random_.draw_duration(4s, 12s);
      faults_.degrade_link({controller->get_id(), {}, {controller}}, duration,
                           /*spares_store=*/true);
      environment_.run_for(duration);
    }
  }

  void run_cpu_quota() {
    CpuQuota quota(cluster_);
    const auto initial_move_counts = count_moves();
    workload_.set_limits({});
    quota.run_overload();
    wait_for_live_edge("P15", kOverloadRecoveryTimeout);
    environment_.run_for(kCatchUpTimeout);  // The nodes forget the capacity that they measured.
    // A lease may move to a node that has CPU time to spare. That node must then keep it.
    check_move_counts(initial_move_counts, 1);
    workload_.set_limits(LivenessLimits());
    quota.run_rolling_restart(maintenance_);
    quota.run_cabinet_loss(faults_);
    wait_for_live_edge("P14", kCatchUpTimeout);
  }

  void run_permanent_loss() {
    // Two of three zones must remain.
    const std::size_t max_count = scenario_.zone_count == 0 ? 2 : 1;
    for (std::size_t count = 1 + random_.draw_index(max_count); count > 0; --count) {
      const auto& replicas = faults_.draw_channel().membership().replicas();
      NodeHost& node = cluster_.get_node(random_.draw_element(replicas));
      faults_.cut_power(random_.draw_bool(0.5) ? faults_.create_cabinet_target(node)
                                               : faults_.create_node_target(node),
                        FaultInjector::kPermanent);
      const Duration replacement_delay = scenario_.controller_settings.node_timeout +
                                         scenario_.controller_settings.replica_timeout;
      environment_.schedule(replacement_delay + random_.draw_duration(-1s, 2s),
                            [this] { faults_.stop_controller(random_.draw_duration(0s, 5s)); });
      if (Random& random = environment_.get_random(); random.draw_bool(0.5)) {
        faults_.schedule_store_restore(replacement_delay + random.draw_duration(-2s, 4s));
      }
      environment_.run_for(kRecoveryTimeout);
      wait_for_live_edge("P14", kCatchUpTimeout);
      wait_for_promise("P19", kRepairTimeout, [&] { return find_missing_copy(); });
    }
    if (scenario_.zone_count != 0) {
      faults_.heal_all();
      wait_for_promise("P30", kRepairTimeout, [&] { return find_missing_copy(); });
    }
    wait_for_live_edge("P14", kCatchUpTimeout);
    check_no_shedding();
  }

  // The history and the auditor detect a fork. This checks that the channel stalls.
  void run_double_disk_loss() {
    workload_.set_limits({});
    const pb::ChannelConfig config = faults_.draw_channel();
    const std::size_t survivor_index = random_.draw_index(3);
    for (const std::size_t offset : {1, 2}) {
      const NodeId& node_id = config.membership().replicas((survivor_index + offset) % 3);
      faults_.erase_disk(cluster_.get_node(node_id), random_.draw_duration(0s, 2s));
    }
    environment_.run_for(1s);
    const std::uint64_t frame_count = history_.count_acknowledged_frames(config.name());
    environment_.run_for(12s);
    require(history_.count_acknowledged_frames(config.name()) == frame_count, "P7",
            "channel={} acknowledged frames after two replicas lost their disks", config.name());
  }

  void run_small_disks() {
    fill_retention_windows(cluster_, workload_);
    const Cabinet& cabinet = random_.draw_element(cluster_.get_cabinets());
    limit_disks(cluster_, cabinet);
    std::uint64_t lost_count = 0;
    for (const NodeHost* node : cabinet.nodes) lost_count += node->create_report().replicas_size();
    faults_.cut_power(faults_.create_cabinet_target(*cabinet.nodes.front()), 30s);
    environment_.run_for(30s);
    wait_for_promise("P19", kRepairTimeout, [&] { return find_missing_copy(); });
    const std::uint64_t replaced_count = cluster_.get_context().event_counts["replica_replaced"];
    require(replaced_count <= lost_count, "P19", "{} replicas were replaced, expected at most {}",
            replaced_count, lost_count);
    auto& channels = workload_.get_channels();
    run_fast_publisher(cluster_, history_, channels[random_.draw_index(channels.size())]);
    wait_for_live_edge("P14", kCatchUpTimeout);
  }

  void run_maintenance() {
    maintenance_.run_without_faults();
    wait_for_promise("P19", kRepairTimeout, [&] { return find_missing_copy(); });
    check_no_shedding();
    maintenance_.lose_cabinet_during_move(faults_);
    wait_for_promise("P19", kRepairTimeout, [&] { return find_missing_copy(); });
    workload_.set_limits({});
    maintenance_.run_with_faults(faults_);
    environment_.run_for(8s);
    wait_for_promise("P19", kRepairTimeout, [&] { return find_missing_copy(); });
    wait_for_live_edge("recovery", kHealTimeout);
    workload_.set_limits(LivenessLimits());
  }

  // Returns shortly before the evacuation starts, so that the faults that follow overlap it.
  void run_slow_host() {
    Random& random = environment_.get_random();
    environment_.run_for(2s);  // The links measure their round trips without the queue.
    const auto& replicas = cluster_.get_channels().begin()->second.membership().replicas();
    faults_.slow_down_host(cluster_.get_node(random.draw_element(replicas)),
                           random.draw_duration(200ms, 1500ms), FaultInjector::kPermanent);
    environment_.run_for(random.draw_duration(26s, 33s));
  }

  void run_chaos() {
    const MonotonicTime end_time = environment_.get_time() + random_.draw_duration(8s, 30s);
    const Duration max_gap = random_.draw_element({700ms, 2000ms, 5000ms});
    faults_.react_to_events(random_.draw_element({0.0, 0.1, 0.3}));
    upgrade_.start_operations();
    while (environment_.get_time() < end_time) {
      environment_.run_for(random_.draw_duration(0s, max_gap));
      faults_.inject_any_fault();
    }
    environment_.run_for(random_.draw_duration(0s, max_gap));
    faults_.heal_all();
    upgrade_.finish_upgrade();
    wait_for_full_service();
    const auto initial_move_counts = count_moves();
    environment_.run_for(random_.draw_duration(0s, 6s));
    check_move_counts(initial_move_counts, 0);
  }

  void wait_for_full_service() {
    // Delayed messages and HELLOs are faults until they arrive.
    environment_.run_for(8s);
    wait_for_promise("P19", kRepairTimeout, [&] { return find_missing_copy(); });
    wait_for_live_edge("recovery", kHealTimeout);
    workload_.set_limits(LivenessLimits());
  }

  [[nodiscard]] std::map<LogId, std::size_t> count_moves() const {
    std::map<LogId, std::size_t> move_counts;
    for (const auto& [name, config] : cluster_.get_channels()) {
      for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
        move_counts[{config.id(), number}] = auditor_.get_move_count({config.id(), number});
      }
    }
    return move_counts;
  }

  void check_move_counts(const std::map<LogId, std::size_t>& initial, std::size_t limit) const {
    for (const auto& [log_id, count] : count_moves()) {
      require(count - initial.at(log_id) <= limit, "P18",
              "log_number={} moved {} times, expected at most {}", log_id.number,
              count - initial.at(log_id), limit);
    }
  }

  void check_standbys() {
    for (const ChannelClients& channel : workload_.get_channels()) {
      for (const Probe& probe : channel.probes) {
        // The checkpoint after the newest segment may still be on its way.
        for (Sequence sequence = 1; sequence < probe.get_next_sequence(); ++sequence) {
          const std::size_t count =
              auditor_.get_standby_count({auditor_.get_log_id(probe.get_key()), sequence});
          require(count >= kStandbyCount, "P12",
                  "rendition={}: the checkpoint before sequence={} went to {} other cabinets",
                  probe.get_key().rendition, sequence, count);
        }
      }
    }
  }

  void check_no_shedding() {
    for (const ChannelClients& channel : workload_.get_channels()) {
      for (const Probe& probe : channel.probes) {
        require(probe.get_shed_count() == 0, "P15", "rendition={} was shed without overload",
                probe.get_key().rendition);
      }
    }
  }

  // True without zones, or if each zone that runs has one of the nodes.
  [[nodiscard]] bool spans_zones(const google::protobuf::RepeatedPtrField<NodeId>& node_ids) const {
    std::set<std::string> zones;
    for (const NodeId& node_id : node_ids)
      zones.insert(cluster_.get_node(node_id).get_info().zone());
    return std::ranges::all_of(cluster_.get_nodes(), [&](const NodeHost* node) {
      return !node->is_running() || zones.contains(node->get_info().zone());
    });
  }

  // Returns what keeps a channel from having three replicas and three candidates per rendition.
  [[nodiscard]] std::string find_missing_copy() const {
    for (const auto& [name, config] : cluster_.get_channels()) {
      const pb::Membership& membership = config.membership();
      if (!spans_zones(membership.replicas()) || !membership.next_replicas().empty() ||
          !membership.retiring_replicas().empty()) {
        return fmt::format("channel={}: {}", name, membership.ShortDebugString());
      }
      for (const NodeId& node_id : membership.replicas()) {
        if (!Cluster::is_complete_replica(cluster_.get_node(node_id), config)) {
          return fmt::format("channel={}: replica={} is incomplete", name, node_id);
        }
        if (std::string problem = find_missing_segment(cluster_.get_node(node_id), name);
            !problem.empty()) {
          return problem;
        }
      }
      for (const pb::RenditionConfig& rendition : config.renditions()) {
        std::set<std::string> cabinets;
        for (const NodeId& node_id : rendition.candidates()) {
          const NodeHost& node = cluster_.get_node(node_id);
          if (node.is_running()) cabinets.insert(node.get_info().cabinet());
        }
        if (cabinets.size() <= kStandbyCount || !spans_zones(rendition.candidates())) {
          return fmt::format("channel={}: {}", name, rendition.ShortDebugString());
        }
      }
    }
    return "";
  }

  [[nodiscard]] std::string find_missing_segment(NodeHost& node, const std::string& channel) const {
    for (const auto& [key, rendition] : history_.get_renditions()) {
      if (key.channel != channel || rendition.has_lost_suffix) continue;
      LogId log_id = auditor_.get_log_id(key);
      for (const auto& [sequence, segment] : rendition.segments) {
        for (const pb::ArchivedGeneration& archive :
             cluster_.get_channels().at(channel).archives()) {
          if (archive.generation() == get_generation(sequence)) log_id.channel_id = archive.id();
        }
        // A corrupt file counts: a node finds it only when it reads the segment.
        if (segment.retention_deadline > environment_.get_time() &&
            !node.get_disk().get_image().segments.contains({log_id, sequence})) {
          return fmt::format("replica={} lacks channel={}, rendition={}, sequence={}",
                             node.get_id(), channel, key.rendition, sequence);
        }
      }
    }
    return "";
  }

  Environment& environment_;
  Random& random_;
  const Scenario& scenario_;
  Auditor auditor_;
  History history_;
  Cluster cluster_;
  Workload workload_;
  FaultInjector faults_;
  SecondFailure second_failure_{cluster_, auditor_, history_, workload_, faults_};
  ChannelLifecycle lifecycle_{cluster_, history_, faults_};
  Maintenance maintenance_{cluster_, workload_};
  SharedBottleneck bottleneck_{cluster_, workload_, faults_};
  SignedPlayback signed_playback_{cluster_, history_, workload_, Random(random_).draw_bits()};
  CueAudit cues_{cluster_, history_, ~Random(random_).draw_bits()};
  Recorders recorders_{cluster_, history_, workload_, Random(random_).draw_bits() + 1};
  ClipViewer clip_viewer_{cluster_, history_, workload_, Random(random_).draw_bits() + 2};
  UpgradeOperator upgrade_{cluster_, faults_, Random(random_).draw_bits() + 34};
  PriorityAudit priority_audit_{cluster_};
  EventAudit events_{cluster_, history_, ~Random(random_).draw_bits()};
};

}  // namespace

RunResult run_simulation(std::uint64_t seed, const RunOptions& options) {
  Environment environment(seed, options.trace_level);
  const auto draw = options.runs_maintenance         ? draw_maintenance_scenario
                    : options.runs_second_failure    ? draw_second_failure_scenario
                    : options.runs_degraded_link     ? draw_degraded_link_scenario
                    : options.runs_cpu_quota         ? draw_cpu_quota_scenario
                    : options.runs_encoder_overload  ? draw_encoder_overload_scenario
                    : options.runs_on_demand         ? draw_on_demand_scenario
                    : options.runs_channel_lifecycle ? draw_channel_lifecycle_scenario
                    : options.runs_channel_recovery  ? draw_channel_recovery_scenario
                    : options.runs_shared_bottleneck ? draw_shared_bottleneck_scenario
                                                     : draw_zoned_scenario;
  Scenario scenario = draw(environment.get_plan_random(), options.topology);
  scenario.low_latency = options.low_latency;
  scenario.priority_seed = seed;
  // The others time their frames differently, or need channels whose records stay unchanged.
  scenario.has_signed_channels = seed % 3 == 0 && scenario.profile != Profile::kSmallDisks &&
                                 !options.runs_maintenance && !options.runs_cpu_quota &&
                                 scenario.profile != Profile::kSharedBottleneck;
  // The others measure the traffic, or the space, of a fixed load.
  scenario.has_cues = seed % 5 < 3 && scenario.profile != Profile::kSmallDisks &&
                      !options.runs_cpu_quota && scenario.profile != Profile::kSharedBottleneck;
  // Likewise. Half of these seeds have cues.
  scenario.has_recorders = seed % 5 / 2 == 1 && scenario.profile != Profile::kSmallDisks &&
                           !options.runs_cpu_quota && !options.runs_shared_bottleneck;
  scenario.mixes_levels =
      seed % 11 < 3 &&
      (scenario.profile == Profile::kChaos || scenario.profile == Profile::kChannelLifecycle ||
       scenario.profile == Profile::kSingleFault || scenario.profile == Profile::kPermanentLoss);
  scenario.has_slow_host = seed % 7 == 3;
  scenario.signs_channels_later = seed % 2 == 0;
  scenario.loses_survivor = options.loses_survivor;
  environment.trace(TraceLevel::kEvents, "SCENARIO", "{}", format_scenario(scenario));
  Simulation simulation(environment, scenario);
  RunResult result{.profile = scenario.profile};
  try {
    simulation.run();
  } catch (const Error& error) {
    result.violated_promise = error.get_code();
    result.message = error.get_message();
  } catch (const std::exception& error) {
    result.violated_promise = "exception";
    result.message = error.what();
  }
  result.simulated_time = environment.get_time().time_since_epoch();
  result.fingerprint = environment.get_fingerprint();
  result.event_counts = simulation.get_cluster().get_context().event_counts;
  return result;
}

std::string format_failure(std::uint64_t seed, const RunResult& result) {
  return fmt::format("seed={} profile={} time={:.3f} {}: {}", seed,
                     get_profile_name(result.profile), to_seconds(result.simulated_time),
                     result.violated_promise, result.message);
}

}  // namespace vmesh::sim
