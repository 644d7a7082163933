#include "sim/fleet/simulation.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>

#include "sim/fleet/audience.h"
#include "sim/fleet/publisher.h"
#include "sim/fleet/traffic_meter.h"
#include "sim/workload.h"

namespace vmesh::sim::fleet {
namespace {

using Json = nlohmann::ordered_json;

// Bitrates and uplinks are this many times lower than in production.
constexpr std::uint64_t kBitrateDivisor = 750;
constexpr std::uint64_t kSourceBps = 6'000'000 / kBitrateDivisor;
constexpr double kMeanViewerMbps = 2.4;  // With the rendition weights of Audience.
// P15 allows shedding from 70% on. A fleet that needs little reserve for a cabinet's loss refuses
// later, so the default of 80% is checked too.
constexpr std::size_t kMinLargeCabinetCount = 20;
constexpr double kMaxUnshedUtilization = 0.7;
constexpr double kMaxUnrefusedUtilization = 0.84;
constexpr double kMeanSessionSeconds = 600;
constexpr std::size_t kCreationClientCount = 64;
constexpr std::size_t kLostCabinetIndex = 0;

constexpr Duration kStepInterval = 100ms;
constexpr Duration kPhaseTimeout = 60s;
constexpr Duration kSegmentDuration = 2s;
constexpr Duration kSettlingDuration = 3s;  // The subscriptions of the ramp's joins lapse.
constexpr Duration kSteadyDuration = 4s;
constexpr Duration kRaidDuration = 4s;
constexpr Duration kClientTimeout = 600ms;
constexpr Duration kLossDuration = 8s;
constexpr Duration kMaxWait = 4s;  // P9.

Scenario create_scenario(const Options& options) {
  constexpr std::uint32_t kFps = 2;
  return {.topology = options.topology,
          .renditions = {{"source"},
                         {"720p", kSourceBps / 2, 16000},
                         {"480p", kSourceBps / 4, 8000},
                         {"360p", kSourceBps / 8, 4000}},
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
               random_.draw_bits(), options.thread_count),
        meter_(fleet_, bitrates_bps_),
        audience_(fleet_, scenario_, bitrates_bps_),
        acquisitions_(fleet_.get_shards().size()) {
    for (std::size_t rank = 1; rank <= options.topology.channel_count; ++rank) {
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
    report["start_s"] = start_processes();
    report["creation_s"] = create_channels();
    start_publishers();
    start_viewers();
    report["steady"] = measure_steady_state();
    if (options_.raid_viewer_count > 0) report["raid"] = measure_raid();
    if (options_.loses_cabinet) report["cabinet_loss"] = measure_cabinet_loss();
    if (options_.get_freed_bytes) report["heap_mib"] = measure_memory();
    return report;
  }

 private:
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
    controller.send_request({.kind = control::ControlRequest::Kind::kCreateChannel,
                             .body = format_channel_request(format_channel_name(index), scenario_),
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

  void start_publishers() {
    report_progress("publishing");
    for (std::size_t index = 0; index < options_.topology.channel_count; ++index) {
      const MonotonicTime time = fleet_.get_time() + random_.draw_duration(0s, kSegmentDuration);
      publishers_.emplace_back(draw_cabinet(), Publisher::Session{index, time});
    }
    fleet_.run_for(2 * kSegmentDuration);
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
    const Audience::Totals totals = audience_.take_totals();
    const double capacity_mbps =
        1e3 * options_.uplink_gbps * static_cast<double>(audience_.list_egress_bps().size());
    const double utilization = kMeanViewerMbps * static_cast<double>(viewer_count_) / capacity_mbps;
    const bool is_large = fleet_.get_cabinet_count() >= kMinLargeCabinetCount;
    require(utilization >= (is_large ? kMaxUnrefusedUtilization : kMaxUnshedUtilization) ||
                (totals.viewer_count == viewer_count_ && totals.refusal_count == 0),
            "P15", "viewer_count={}, refusal_count={}, expected {} viewers", totals.viewer_count,
            totals.refusal_count, viewer_count_);
    require(utilization >= kMaxUnshedUtilization || totals.stepped_down_viewer_count == 0, "P15",
            "{} viewers lost their rendition at utilization={:.2f}",
            totals.stepped_down_viewer_count, utilization);
    require(meter_.get_max_fan_in() <= FanInAudit::kMaxPeerCount, "P28",
            "a node served {} peers for one channel", meter_.get_max_fan_in());
    require(totals.max_wait <= kMaxWait, "P9", "a viewer waited {:.3f} s for a segment",
            to_seconds(totals.max_wait));
    Json report = {{"viewers", totals.viewer_count},
                   {"viewers_served_in_other_cabinet", totals.remote_viewer_count},
                   {"viewers_stepped_down", totals.stepped_down_viewer_count},
                   {"refusals", totals.refusal_count},
                   {"followers", totals.follower_count},
                   {"max_segment_interval_s", to_seconds(totals.max_wait)},
                   {"max_fan_in", meter_.get_max_fan_in()},
                   {"join_peers", summarize_values(meter_.count_join_peers())}};
    report.update(summarize_egress());
    report.update(meter_.create_report());
    meter_.reset();
    return report;
  }

  Json measure_steady_state() {
    report_progress("measuring");
    meter_.reset();
    run_with_churn(kSteadyDuration);
    Json report = summarize_phase();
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
    for (Duration elapsed{}; elapsed <= kRaidDuration; elapsed += 1s) {
      report["serving_nodes_by_second"].push_back(audience_.count_serving_nodes(channel_index));
      run_with_churn(1s);
    }
    report.update(summarize_phase());
    return report;
  }

  void reconnect_clients() {
    for (std::size_t index = 0; index < options_.topology.channel_count; ++index) {
      if (!publishers_[index].get_shard().is_lost()) continue;
      publishers_.emplace_back(draw_cabinet(), publishers_[index].get_session());
    }
    audience_.fail_over_viewers(kLostCabinetIndex, 1s);
  }

  Json measure_cabinet_loss() {
    report_progress("losing a cabinet");
    const std::set<LogId> lost_ids(acquisitions_[kLostCabinetIndex].begin(),
                                   acquisitions_[kLostCabinetIndex].end());
    for (std::vector<LogId>& log_ids : acquisitions_) log_ids.clear();
    fleet_.lose_cabinet(kLostCabinetIndex);
    run_with_churn(kClientTimeout);
    reconnect_clients();
    run_with_churn(kLossDuration - kClientTimeout);

    const double even_share =
        static_cast<double>(lost_ids.size()) / static_cast<double>(fleet_.get_cabinet_count() - 1);
    const auto bound = static_cast<std::size_t>(std::ceil(1.5 * even_share)) + 1;
    std::size_t max_count = 0;
    for (const std::vector<LogId>& log_ids : acquisitions_) {
      max_count = std::max(max_count, log_ids.size());
      require(std::ranges::all_of(log_ids, [&](LogId log_id) { return lost_ids.contains(log_id); }),
              "P17", "a transcoder outside the lost cabinet moved");
    }
    require(max_count <= bound, "P17", "a cabinet took {} transcoders, expected at most {}",
            max_count, bound);
    Json report = {{"lost_transcoders", lost_ids.size()},
                   {"max_takeovers_per_cabinet", max_count},
                   {"takeover_bound", bound}};
    report.update(summarize_phase());
    return report;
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
  std::uint64_t viewer_count_ = options_.viewer_count;
  std::vector<std::uint64_t> bitrates_bps_{kSourceBps, kSourceBps / 2, kSourceBps / 4,
                                           kSourceBps / 8};
  Scenario scenario_;
  Random random_;
  Fleet fleet_;
  TrafficMeter meter_;
  Audience audience_;
  std::deque<Publisher> publishers_;
  std::vector<double> cumulative_weights_;
  std::atomic<std::size_t> created_count_ = 0;
  std::vector<std::vector<LogId>> acquisitions_;  // Of transcoders' leases, by shard.
};

}  // namespace

Json run_simulation(const Options& options) { return Simulation(options).run(); }

}  // namespace vmesh::sim::fleet
