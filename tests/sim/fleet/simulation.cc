#include "sim/fleet/simulation.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>

#include "sim/fleet/audience.h"
#include "sim/fleet/loss_audit.h"
#include "sim/fleet/publisher.h"
#include "sim/fleet/traffic_meter.h"
#include "sim/workload.h"

namespace vmesh::sim::fleet {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kMeanViewerMbps = 2.4;  // With the rendition weights of Audience.
// P15 allows shedding from 70% on. A fleet that needs little reserve for a cabinet's loss refuses
// later, so the default of 80% is checked too.
constexpr std::size_t kMinLargeCabinetCount = 20;
constexpr double kMaxUnshedUtilization = 0.7;
constexpr double kMaxUnrefusedUtilization = 0.84;
constexpr double kMeanSessionSeconds = 600;
constexpr std::size_t kCreationClientCount = 64;
constexpr std::size_t kLateStartStride = 10;
constexpr int kTranscodeMinViewers = 6;

constexpr Duration kStepInterval = 100ms;
constexpr Duration kPhaseTimeout = 240s;
constexpr Duration kLateStartDuration = 10s;
constexpr Duration kMaxLadderDelay = 6s;
constexpr Duration kMaxRepairDuration = 120s;  // P19.
constexpr Duration kSegmentDuration = 2s;
constexpr Duration kSettlingDuration = 3s;  // The subscriptions of the ramp's joins lapse.
constexpr Duration kSteadyDuration = 4s;
constexpr Duration kRaidDuration = 4s;
constexpr Duration kClientTimeout = 600ms;
constexpr Duration kLossDuration = 8s;
constexpr Duration kMaxWait = 4s;  // P9.

Scenario create_scenario(const Options& options) {
  return {.topology = options.topology,
          .renditions = {{"source"},
                         {"720p", kSourceBps / 2, 16000},
                         {"480p", kSourceBps / 4, 8000},
                         {"360p", kSourceBps / 8, 4000}},
          .zone_count = options.zone_count,
          .fps = kFps,
          .frame_padding_bytes = kSourceBps / 8 / kFps,
          .network_delay = 1ms,
          .disk_latency = 2ms,
          .region_count = options.region_count};
}

class Simulation {
 public:
  explicit Simulation(const Options& options)
      : options_(options),
        scenario_(create_scenario(options)),
        random_(options.seed),
        fleet_(scenario_, static_cast<std::uint64_t>(options.uplink_gbps * 1e9 / kBitrateDivisor),
               random_.draw_bits(), options.thread_count, options.uses_stand_ins),
        meter_(fleet_, bitrates_bps_),
        audience_(fleet_, scenario_, bitrates_bps_, ladder_count_),
        acquisitions_(fleet_.get_shards().size()) {
    for (std::size_t rank = 1; rank <= ladder_count_; ++rank) {
      cumulative_weights_.push_back((rank == 1 ? 0 : cumulative_weights_.back()) +
                                    1 / static_cast<double>(rank));
    }
    for (const auto& shard : fleet_.get_shards()) {
      shard->get_context().observe_event = [&log_ids = acquisitions_[shard->get_index()]](
                                               Process& process, const Event& event) {
        require(event.name != "invariant_violated", "P11", "node={}: {}", process.get_id(),
                event.detail);
        if (event.name == "lease_acquired" && event.log_id.number != kFrameLog) {
          log_ids.push_back(event.log_id);
        }
      };
    }
  }

  Json run() {
    Json report = {{"simulated", true}, {"seed", options_.seed}};
    try {
      report["start_s"] = start_processes();
      report["creation_s"] = create_channels();
      report["creation"] = take_control_work();
      start_publishers(/*are_late=*/false);
      if (options_.has_late_starts) report["late_starts"] = measure_late_starts();
      start_viewers();
      report["steady"] = measure_steady_state();
      if (options_.raid_viewer_count > 0) report["raid"] = measure_raid();
      if (options_.loss != Loss::kNone) measure_loss(report);
      if (options_.get_freed_bytes) report["heap_mib"] = measure_memory();
    } catch (const Error& error) {
      violations_.emplace_back(error.what());
    }
    report["violations"] = violations_;
    return report;
  }

 private:
  // As `require`, but the run continues.
  template <typename... Arguments>
  void check_promise(bool condition, std::string_view promise,
                     fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (condition) return;
    violations_.push_back(
        fmt::format("{}: {}", promise, fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  void report_progress(std::string_view phase) const {
    if (options_.report_progress) {
      options_.report_progress(phase, fleet_.get_time().time_since_epoch());
    }
  }

  // Returns the seconds until `predicate` holds.
  double wait_until(std::string_view phase, const std::function<bool()>& predicate) {
    report_progress(phase);
    const MonotonicTime start_time = fleet_.get_time();
    while (!predicate()) {
      require(fleet_.get_time() - start_time < kPhaseTimeout, "startup", "{} timed out", phase);
      fleet_.run_for(kStepInterval);
    }
    return to_seconds(fleet_.get_time() - start_time);
  }

  Shard& draw_cabinet() {
    while (true) {
      Shard& shard = *fleet_.get_shards()[random_.draw_index(fleet_.get_cabinet_count())];
      if (!shard.is_lost()) return shard;
    }
  }

  double start_processes() {
    return wait_until("starting", [&] {
      return std::ranges::all_of(fleet_.get_controllers(), &ControllerHost::is_ready) &&
             std::ranges::all_of(fleet_.get_shards(), [](const auto& shard) {
               return std::ranges::all_of(shard->get_nodes(), &NodeHost::is_ready);
             });
    });
  }

  double create_channels() {
    const std::size_t channel_count = options_.topology.channel_count;
    for (std::size_t index = 0; index < kCreationClientCount; ++index) {
      create_channel(*fleet_.get_controllers()[index % fleet_.get_controllers().size()], index);
    }
    return wait_until("creating channels", [&] { return created_count_ == channel_count; });
  }

  // Continues with the next channel of the same client.
  void create_channel(ControllerHost& controller, std::size_t index) {
    if (index >= options_.topology.channel_count) return;
    Json body = Json::parse(format_channel_request(format_channel_name(index), scenario_));
    if (index >= ladder_count_) {
      body.update(
          Json{{"transcoding", "on_demand"}, {"transcode_min_viewers", kTranscodeMinViewers}});
    }
    controller.send_request({.kind = control::ControlRequest::Kind::kCreateChannel,
                             .body = body.dump(),
                             .stream_key = format_stream_key(index)},
                            [this, &controller, index](const AdminResponse& response) {
                              require(response.status == 200, "startup", "{}", response.json);
                              ++created_count_;
                              fleet_.get_shard(controller.get_address())
                                  .get_environment()
                                  .schedule(0s, [this, &controller, index] {
                                    create_channel(controller, index + kCreationClientCount);
                                  });
                            });
  }

  void start_publishers(bool are_late) {
    report_progress("publishing");
    const Duration duration = are_late ? kLateStartDuration : kSegmentDuration;
    for (std::size_t index = 0; index < options_.topology.channel_count; ++index) {
      if (are_late != (options_.has_late_starts && (index + 1) % kLateStartStride == 0)) continue;
      fleet_.set_start_time(index, fleet_.get_time() + random_.draw_duration(0s, duration));
      if (options_.uses_stand_ins) continue;
      current_publishers_[index] = &publishers_.emplace_back(
          draw_cabinet(), Publisher::Session{index, fleet_.get_start_time(index)});
    }
    fleet_.run_for(duration + kSegmentDuration);
  }

  Json measure_late_starts() {
    fleet_.run_for(kSettlingDuration);
    meter_.reset();
    take_control_work();
    const std::size_t early_count = publishers_.size();
    start_publishers(/*are_late=*/true);
    std::vector<double> delays_s;
    for (std::size_t index = early_count; index < publishers_.size(); ++index) {
      const Publisher::Session& session = publishers_[index].get_session();
      delays_s.push_back(to_seconds(session.first_acknowledgement_time - session.start_time));
    }
    check_promise(std::ranges::all_of(delays_s, [](double delay_s) { return delay_s <= 1; }), "P13",
                  "the first acknowledgement of a broadcast took over 1 s");
    Json report = {{"first_acknowledgement_s", summarize_percentiles(std::move(delays_s))}};
    report.update(take_control_work());
    return report;
  }

  void schedule_join(std::size_t channel_index, bool replaces_viewer, Duration max_delay) {
    Shard& entry = draw_cabinet();
    entry.get_environment().schedule(random_.draw_duration(0s, max_delay), [=, this, &entry] {
      audience_.join_channel(entry, channel_index, replaces_viewer);
    });
  }

  // Zipf with an exponent of 1.
  std::size_t draw_channel_index() {
    return std::ranges::lower_bound(cumulative_weights_,
                                    random_.draw_real(0, cumulative_weights_.back())) -
           cumulative_weights_.begin();
  }

  void start_viewers() {
    report_progress("joining");
    if (options_.uses_stand_ins) return fleet_.run_for(std::chrono::seconds(options_.ramp_s));
    for (std::size_t index = ladder_count_; index < options_.topology.channel_count; ++index) {
      schedule_join(index, /*replaces_viewer=*/false, std::chrono::seconds(options_.ramp_s));
    }
    std::uint64_t joined_count = 0;
    for (int second = 1; second <= options_.ramp_s; ++second) {
      for (; joined_count < options_.viewer_count * second / options_.ramp_s; ++joined_count) {
        schedule_join(draw_channel_index(), /*replaces_viewer=*/false, 1s);
      }
      fleet_.run_for(1s);
    }
    report_progress("settling");
    run_with_churn(kSettlingDuration);
  }

  // Sends the joins of the viewers that replace those whose session ends.
  void run_with_churn(Duration duration) {
    if (options_.uses_stand_ins) return fleet_.run_for(duration);
    const auto join_count = static_cast<std::size_t>(static_cast<double>(options_.viewer_count) *
                                                     to_seconds(duration) / kMeanSessionSeconds);
    for (std::size_t index = 0; index < join_count; ++index) {
      schedule_join(draw_channel_index(), /*replaces_viewer=*/true, duration);
    }
    fleet_.run_for(duration);
  }

  // Returns the rates of the running nodes, without their messages' overhead.
  [[nodiscard]] Json summarize_egress() const {
    std::vector<double> viewer_gbps = audience_.list_egress_bps();
    std::vector<double> total_gbps;
    for (const auto& shard : fleet_.get_shards()) {
      if (shard->is_lost()) continue;
      for (const NodeHost* node : shard->get_nodes()) {
        constexpr double kScale = kBitrateDivisor / 1e9;
        const double pushed_bps = meter_.get_pushed_bps(node->get_address());
        double& viewer_rate = viewer_gbps[total_gbps.size()];
        total_gbps.push_back(kScale * (viewer_rate + pushed_bps));
        viewer_rate *= kScale;
      }
    }
    const double mean_gbps =
        std::reduce(total_gbps.begin(), total_gbps.end()) / static_cast<double>(total_gbps.size());
    return {{"viewer_gbps", summarize_values(viewer_gbps)},
            {"egress_gbps", summarize_values(total_gbps)},
            {"busiest_egress_over_mean",
             std::round(100 * std::ranges::max(total_gbps) / mean_gbps) / 100}};
  }

  Json summarize_phase() {
    Json report = options_.uses_stand_ins ? Json::object() : summarize_audience();
    report.update(meter_.create_report());
    meter_.reset();
    return report;
  }

  Json summarize_audience() {
    const Audience::Totals totals = audience_.take_totals();
    const double capacity_mbps =
        1e3 * options_.uplink_gbps * static_cast<double>(audience_.list_egress_bps().size());
    const double utilization = kMeanViewerMbps * static_cast<double>(viewer_count_) / capacity_mbps;
    const bool is_large = fleet_.get_cabinet_count() >= kMinLargeCabinetCount;
    check_promise(utilization >= (is_large ? kMaxUnrefusedUtilization : kMaxUnshedUtilization) ||
                      (viewer_count_ - totals.viewer_count <= totals.stalled_rejoin_count &&
                       totals.refusal_count == 0),
                  "P15", "viewer_count={}, refusal_count={}, expected {} viewers",
                  totals.viewer_count, totals.refusal_count, viewer_count_);
    check_promise(utilization >= kMaxUnshedUtilization || totals.stepped_down_viewer_count == 0,
                  "P15", "{} viewers lost their rendition at utilization={:.2f}",
                  totals.stepped_down_viewer_count, utilization);
    check_promise(meter_.get_max_fan_in() <= FanInAudit::kMaxPeerCount, "P28",
                  "a node served {} peers for one channel", meter_.get_max_fan_in());
    check_promise(totals.max_wait <= kMaxWait, "P9", "a viewer waited {:.3f} s for a segment",
                  to_seconds(totals.max_wait));
    Json report = {{"viewers", totals.viewer_count},
                   {"viewers_served_in_other_cabinet", totals.remote_viewer_count},
                   {"viewers_stepped_down", totals.stepped_down_viewer_count},
                   {"refusals", totals.refusal_count},
                   {"followers", totals.follower_count},
                   {"on_demand_ladders", totals.ladder_times.size()},
                   {"max_segment_interval_s", to_seconds(totals.max_wait)},
                   {"max_fan_in", meter_.get_max_fan_in()},
                   {"join_peers", summarize_values(meter_.count_join_peers())}};
    report.update(summarize_egress());
    return report;
  }

  Json measure_steady_state() {
    report_progress("measuring");
    meter_.reset();
    const auto select_all = [](std::size_t /*index*/) { return true; };
    summarize_delays(select_all);
    run_with_churn(kSteadyDuration);
    Json report = summarize_phase();
    if (options_.uses_stand_ins) return report;
    report["worst_delay_s"] = summarize_delays(select_all);
    for (std::size_t rank = 1; rank <= options_.topology.channel_count; rank *= 2) {
      report["serving_nodes_by_rank"][std::to_string(rank)] =
          audience_.count_serving_nodes(rank - 1);
    }
    return report;
  }

  Json measure_raid() {
    report_progress("raiding");
    const std::size_t channel_index = options_.topology.channel_count - 1;
    for (std::uint64_t index = 0; index < options_.raid_viewer_count; ++index) {
      schedule_join(channel_index, /*replaces_viewer=*/false, kRaidDuration);
    }
    viewer_count_ += options_.raid_viewer_count;
    Json report;
    const MonotonicTime start_time = fleet_.get_time();
    for (Duration elapsed{}; elapsed <= kRaidDuration; elapsed += 1s) {
      report["serving_nodes_by_second"].push_back(audience_.count_serving_nodes(channel_index));
      run_with_churn(1s);
    }
    report.update(summarize_phase());
    report["worst_delay_s"] = summarize_delays([](std::size_t /*index*/) { return true; });
    if (channel_index < ladder_count_) return report;
    const auto times = audience_.take_totals().ladder_times;
    const Duration delay =
        times.contains(channel_index) ? times.at(channel_index) - start_time : Duration::max();
    check_promise(delay <= kMaxLadderDelay, "on_demand", "no join of the raid listed the ladder");
    report["ladder_start_s"] = to_seconds(delay);
    return report;
  }

  [[nodiscard]] std::vector<std::size_t> list_lost_cabinets() const {
    const std::size_t count = fleet_.get_cabinet_count();
    const std::size_t zone_count = options_.zone_count == 0 ? count : options_.zone_count;
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < (options_.loss == Loss::kCabinet ? 1 : count);
         index += zone_count) {
      indexes.push_back(options_.loss == Loss::kScattered ? indexes.size() : index);
    }
    return indexes;
  }

  void reconnect_clients() {
    for (Publisher*& publisher : current_publishers_) {
      if (!publisher->get_shard().is_lost()) continue;
      publisher = &publishers_.emplace_back(draw_cabinet(), publisher->get_session());
    }
    for (const std::size_t index : list_lost_cabinets()) {
      audience_.fail_over_viewers(index, draw_cabinet(), 1s);
    }
  }

  // Of the channels that `selects` holds for. Starts a new interval for all.
  Json summarize_delays(const std::function<bool(std::size_t)>& selects) {
    std::vector<double> selected_s;
    for (std::size_t index = 0; index < options_.topology.channel_count; ++index) {
      const std::vector<double> delays_s = audience_.take_delays_s(index);
      if (selects(index)) selected_s.insert(selected_s.end(), delays_s.begin(), delays_s.end());
    }
    return summarize_percentiles(std::move(selected_s));
  }

  void measure_loss(Json& report) {
    report_progress("losing cabinets");
    std::set<LogId> lost_ids;
    for (const std::size_t index : list_lost_cabinets()) {
      lost_ids.insert(acquisitions_[index].begin(), acquisitions_[index].end());
      fleet_.lose_cabinet(index);
    }
    for (std::vector<LogId>& log_ids : acquisitions_) log_ids.clear();
    LossAudit audit(fleet_);
    report["loss"] = audit.get_loss_report();
    check_promise(options_.loss == Loss::kScattered || audit.count_stalled_channels() == 0, "P30",
                  "{} channels lost their quorum", audit.count_stalled_channels());
    check_promise(report["loss"]["planned_takeovers_per_cabinet"].value("max", 0.0) <=
                      report["loss"]["takeover_bound"].get<double>(),
                  "P17", "the first standbys exceed the takeover bound");
    if (!options_.uses_stand_ins) report["loss"].update(measure_failover(audit, lost_ids));
    if (options_.waits_for_repair) report["repair"] = measure_repair(audit);
    if (options_.loss == Loss::kScattered && !options_.uses_stand_ins) {
      report["return"] = measure_return(audit);
    }
  }

  Json measure_failover(const LossAudit& audit, const std::set<LogId>& lost_ids) {
    for (std::size_t index = 0; index < options_.topology.channel_count; ++index) {
      if (audit.is_stalled(index)) audience_.set_stalled(index, true);
    }
    run_with_churn(kClientTimeout);
    reconnect_clients();
    run_with_churn(kLossDuration - kClientTimeout);

    const std::size_t bound =
        compute_takeover_bound(lost_ids.size(), fleet_.count_running_cabinets());
    std::size_t max_count = 0;
    std::ptrdiff_t bystander_count = 0;
    for (const std::vector<LogId>& log_ids : acquisitions_) {
      max_count = std::max(max_count, log_ids.size());
      bystander_count +=
          std::ranges::count_if(log_ids, [&](LogId id) { return !lost_ids.contains(id); });
    }
    check_promise(bystander_count == 0, "P17", "{} transcoders outside the lost cabinets moved",
                  bystander_count);
    check_promise(max_count <= bound, "P17", "a cabinet took {} transcoders, expected at most {}",
                  max_count, bound);
    Json report = {{"lost_transcoders", lost_ids.size()},
                   {"max_takeovers_per_cabinet", max_count},
                   {"failover_delay_s", summarize_delays([&](std::size_t index) {
                      return audit.is_affected(index) && !audit.is_stalled(index);
                    })}};
    report.update(summarize_phase());
    return report;
  }

  Json measure_repair(LossAudit& audit) {
    report_progress("repairing");
    take_control_work();
    const MonotonicTime deadline = fleet_.get_time() + kPhaseTimeout;
    while (!audit.update_repair() && fleet_.get_time() < deadline) run_with_churn(1s);
    Json report = audit.create_repair_report();
    check_promise(audit.update_repair() &&
                      report["repaired_s"].value("max", 0.0) <= to_seconds(kMaxRepairDuration),
                  "P19", "the repair took over {} s", to_seconds(kMaxRepairDuration));
    report.update(take_control_work());
    report.update(summarize_phase());
    return report;
  }

  Json measure_return(const LossAudit& audit) {
    for (const std::size_t index : list_lost_cabinets()) fleet_.restore_cabinet(index);
    const auto count_frames = [&](std::size_t index) {
      return current_publishers_[index]->get_session().acknowledged_count;
    };
    std::map<std::size_t, std::uint64_t> frame_counts;
    for (std::size_t index = 0; index < options_.topology.channel_count; ++index) {
      if (audit.is_stalled(index)) frame_counts[index] = count_frames(index);
    }
    Json report = {{"resumed_s", wait_until("returning", [&] {
                      return std::ranges::all_of(frame_counts, [&](const auto& entry) {
                        return count_frames(entry.first) > entry.second;
                      });
                    })}};
    for (const auto& [index, frame_count] : frame_counts) audience_.set_stalled(index, false);
    run_with_churn(kLossDuration);
    report.update(summarize_phase());
    return report;
  }

  // Returns what the controllers have done since the last call.
  Json take_control_work() {
    std::map<std::string, std::uint64_t> counts;
    for (const ControllerHost* controller : fleet_.get_controllers()) {
      ProcessContext& context = fleet_.get_shard(controller->get_address()).get_context();
      for (const auto& [name, count] : std::exchange(context.event_counts, {})) {
        counts[std::string(name)] += count;
      }
    }
    const std::size_t follower_count =
        fleet_.count_running_cabinets() *
        (options_.uses_stand_ins ? 1 : options_.topology.nodes_per_cabinet);
    return {{"controller_events", counts},
            {"directory_kib_per_node", meter_.count_directory_bytes() / follower_count / 1024}};
  }

  // Stops every process, and counts the bytes that this frees.
  Json measure_memory() {
    report_progress("measuring memory");
    std::vector<double> sizes_mib(fleet_.get_processes().size());
    for (const auto& process : fleet_.get_processes()) {
      fleet_.get_shard(process->get_address()).get_environment().schedule(0s, [&] {
        const std::size_t freed_bytes = options_.get_freed_bytes();
        process->stop();
        sizes_mib[process->get_address()] =
            static_cast<double>(options_.get_freed_bytes() - freed_bytes) / (1 << 20);
      });
    }
    fleet_.run_for(kUplinkDelay);
    const auto controllers = sizes_mib.end() - std::ssize(fleet_.get_controllers());
    const auto summarize_running = [](std::vector<double> values) {
      std::erase(values, 0);
      return summarize_values(values);
    };
    return {{"node", summarize_running({sizes_mib.begin(), controllers})},
            {"controller", summarize_running({controllers, sizes_mib.end()})}};
  }

  const Options& options_;
  std::size_t ladder_count_ = options_.topology.channel_count - options_.on_demand_channel_count;
  std::uint64_t viewer_count_ = options_.viewer_count + options_.on_demand_channel_count;
  std::vector<std::uint64_t> bitrates_bps_{kSourceBps, kSourceBps / 2, kSourceBps / 4,
                                           kSourceBps / 8};
  Scenario scenario_;
  Random random_;
  Fleet fleet_;
  TrafficMeter meter_;
  Audience audience_;
  std::deque<Publisher> publishers_;
  std::vector<Publisher*> current_publishers_ =
      std::vector<Publisher*>(options_.topology.channel_count);
  std::vector<std::string> violations_;
  std::vector<double> cumulative_weights_;
  std::atomic<std::size_t> created_count_ = 0;
  std::vector<std::vector<LogId>> acquisitions_;  // Of transcoders' leases, by shard.
};

}  // namespace

Json run_simulation(const Options& options) {
  require(options.on_demand_channel_count < options.topology.channel_count, "options",
          "on_demand_channel_count={}, expected less than channel_count={}",
          options.on_demand_channel_count, options.topology.channel_count);
  require(!options.uses_stand_ins || options.raid_viewer_count == 0, "options",
          "raid_viewer_count={}, expected 0 with stand-ins", options.raid_viewer_count);
  return Simulation(options).run();
}

}  // namespace vmesh::sim::fleet
