#include "sim/encoder_overload.h"

#include <memory>

namespace vmesh::sim {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kCabinetLossDuration = 15s;
// Their ladders fit with room to spare.
constexpr std::size_t kRemainingChannelCount = 2;

void check_admitted_channels(const Cluster& cluster, History& history, Workload& workload) {
  const MonotonicTime now = cluster.get_environment().get_time();
  for (const ChannelClients& channel : workload.get_channels()) {
    // A broadcast that was refused at first has a backlog.
    const SessionHistory& session = history.get_session(channel.broadcaster.get_session_id());
    if (channel.probes.back().get_next_sequence() == 0 ||
        channel.probes.back().get_segment_delay() > LivenessLimits().live_edge_stall) {
      continue;
    }
    require(channel.broadcaster.compute_stall_duration() <= LivenessLimits().acknowledgement_stall,
            "P13", "channel={}: no acknowledgement after frame_index={}", channel.name,
            session.acknowledged_count);
    for (const Probe* probe : {&channel.probes.front(), &channel.probes.back()}) {
      require(now - probe->get_advance_time() <= LivenessLimits().live_edge_stall, "P9",
              "channel={}, rendition={}: sequence={} is missing", channel.name,
              probe->get_key().rendition, probe->get_next_sequence());
    }
  }
}

}  // namespace

Scenario draw_encoder_overload_scenario(Random& random, Topology topology) {
  if (topology.cabinet_count == 0) topology.cabinet_count = 4 + random.draw_index(2);
  if (topology.nodes_per_cabinet == 0) topology.nodes_per_cabinet = 1;
  if (topology.channel_count == 0) topology.channel_count = 12 + random.draw_index(4);
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kSingleFault) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kEncoderOverload;
  scenario.fps = 3;
  scenario.transcode_min_viewers = std::min(scenario.transcode_min_viewers, 1U);
  scenario.retention = 600s;
  scenario.renditions = {{"source"},
                         {"high", 3000, 40'000},
                         {"middle", 2000, 35'000},
                         {"low", 1000, random.draw_element<std::uint32_t>({15'000, 35'000})}};
  double cores = 0;
  for (const Rendition& rendition : scenario.renditions) {
    cores += rendition.cpu_us_per_frame * 1e-6 * scenario.fps;
  }
  scenario.node_cores = cores * static_cast<double>(topology.channel_count) /
                        random.draw_real(2, 3.2) /
                        static_cast<double>(topology.cabinet_count * topology.nodes_per_cabinet);
  return scenario;
}

void run_encoder_overload(Cluster& cluster, History& history, Workload& workload,
                          FaultInjector& faults) {
  Environment& environment = cluster.get_environment();
  Random& random = environment.get_plan_random();
  const auto run_with_checks = [&](Duration duration) {
    for (Duration time{}; time < duration; time += kCheckInterval) {
      environment.run_for(kCheckInterval);
      check_admitted_channels(cluster, history, workload);
    }
  };
  run_with_checks(random.draw_duration(8s, 14s));
  faults.cut_power(faults.create_cabinet_target(*random.draw_element(cluster.get_nodes())),
                   kCabinetLossDuration);
  run_with_checks(kCabinetLossDuration + random.draw_duration(0s, 8s));
  std::size_t remaining_count = 0;
  for (ChannelClients& channel : workload.get_channels()) {
    if (channel.probes.back().get_next_sequence() > 0 && remaining_count < kRemainingChannelCount) {
      ++remaining_count;
    } else {
      channel.exceeds_limits = true;
      channel.broadcaster.end_session();
    }
  }
  require(remaining_count == kRemainingChannelCount, "P15", "only {} broadcasts were admitted",
          remaining_count);
}

}  // namespace vmesh::sim
