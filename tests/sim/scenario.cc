#include "sim/scenario.h"

#include <fmt/core.h>

#include <array>

#include "sim/raid_audience.h"
#include "sim/small_disks.h"

namespace vmesh::sim {
namespace {

constexpr double kNormalMaxClockRate = 1.0002;

Profile draw_profile(Random& random) {
  const std::size_t percentile = random.draw_index(100);
  if (percentile < 5) return Profile::kShortOutages;
  if (percentile < 35) return Profile::kSingleFault;
  if (percentile < 40) return Profile::kFlappingLink;
  if (percentile < 47) return Profile::kPermanentLoss;
  if (percentile < 50) return Profile::kDoubleDiskLoss;
  if (percentile < 98) return Profile::kChaos;
  return Profile::kSmallDisks;
}

Topology draw_topology(Random& random, Profile profile, Topology topology) {
  if (profile == Profile::kSmallDisks) {
    if (topology.cabinet_count == 0) topology.cabinet_count = 5 + random.draw_index(2);
    if (topology.channel_count == 0) topology.channel_count = 5 + random.draw_index(4);
  }
  if (topology.cabinet_count == 0) {
    // Two successive losses must leave three cabinets.
    topology.cabinet_count = profile == Profile::kPermanentLoss ? 5 + random.draw_index(2)
                                                                : random.draw_element({3, 4, 4, 5});
  }
  if (topology.nodes_per_cabinet == 0) topology.nodes_per_cabinet = random.draw_element({1, 1, 2});
  if (topology.channel_count == 0) topology.channel_count = random.draw_element({1, 1, 1, 1, 2});
  return topology;
}

}  // namespace

std::string_view get_profile_name(Profile profile) {
  constexpr std::array kNames = {"short_outages",    "single_fault",      "flapping_link",
                                 "permanent_loss",   "double_disk_loss",  "chaos",
                                 "small_disks",      "maintenance",       "degraded_link",
                                 "second_failure",   "cpu_quota",         "channel_lifecycle",
                                 "channel_recovery", "shared_bottleneck", "encoder_overload",
                                 "on_demand"};
  return kNames.at(static_cast<std::size_t>(profile));
}

Scenario draw_scenario(Random& random, Topology topology) {
  Scenario scenario;
  scenario.profile = draw_profile(random);
  const bool is_chaos = scenario.profile == Profile::kChaos;
  scenario.topology = draw_topology(random, scenario.profile, topology);
  scenario.renditions = {{"source"}, {"low", 1000, 5000}};
  if (random.draw_bool(0.25)) {
    scenario.renditions.insert(scenario.renditions.begin() + 1, {"high", 3000, 16000});
  }
  // Only the highest rates have batches of unequal lengths.
  scenario.fps = random.draw_bool(0.05) ? 30 : random.draw_element({2, 3, 3, 5, 10});

  Settings& settings = scenario.node_settings;
  scenario.retention = random.draw_element({8s, 15s, 30s, 600s});
  settings.wal_file_bytes = random.draw_element({4 << 10, 16 << 10, 64 << 10, 32 << 20});
  settings.cache_bytes = random.draw_element({1 << 10, 8 << 10, 256 << 20});
  if (is_chaos) {
    settings.chunk_duration = random.draw_element({200ms, 500ms, 700ms});
    settings.max_backfill_lag = random.draw_element({4s, 20s});
    settings.repair_bytes_per_second = random.draw_element({4 << 10, 16 << 20});
  }
  // Large frames split a copy into several replies, and fill the writers' windows.
  if (is_chaos && random.draw_bool(0.02)) {
    scenario.fps = 2;
    scenario.frame_padding_bytes = 512 << 10;
    settings.repair_bytes_per_second = Settings().repair_bytes_per_second;
    settings.wal_file_bytes = 4 << 20;
  }
  scenario.controller_settings.node_timeout = is_chaos ? random.draw_element({3s, 4s}) : 4s;
  scenario.controller_settings.replica_timeout =
      is_chaos ? random.draw_element({0s, 0s, 2s, 20s}) : random.draw_element({1s, 4s, 20s});

  scenario.network_delay = random.draw_element({50us, 500us, 2000us, 5000us});
  scenario.disk_latency = random.draw_element({200us, 2000us, 10000us});
  scenario.uplink_loss = random.draw_element<UplinkLoss>({{}, {}, {0.01}, {0.03}, {0.01, true}});
  scenario.max_clock_rate =
      is_chaos ? random.draw_element({kNormalMaxClockRate, 1.1, 4.0}) : kNormalMaxClockRate;
  // Simulated segments are a few hundred bytes long.
  settings.min_chunk_push_bytes = random.draw_element({1, 1, 200, 16 << 10});
  settings.max_inline_segment_bytes =
      Random(random).draw_element({0, 600, 16 << 10, 16 << 10, 16 << 10});
  Random tree_random = random;
  settings.root_cabinet_count = tree_random.draw_element<std::size_t>({2, 2, 8});
  scenario.region_count = tree_random.draw_index(3);
  // A first relay then has no room for a node that is not its child.
  if (is_chaos) settings.max_channel_peer_count = tree_random.draw_element<std::size_t>({48, 128});
  if (scenario.profile != Profile::kSmallDisks && tree_random.draw_bool(0.25)) {
    scenario.transcode_min_viewers = tree_random.draw_bool(0.3) ? 1 : RaidAudience::kMinViewerCount;
  }
  // A raided channel has no probe of a transcoded rendition, so it is never the only channel.
  if (scenario.transcode_min_viewers > 1 && scenario.topology.channel_count == 1) {
    if (topology.channel_count == 0) {
      scenario.topology.channel_count = 2;
    } else {
      scenario.transcode_min_viewers = 1;
    }
  }
  if (scenario.profile == Profile::kSmallDisks) configure_small_disks(random, scenario);
  return scenario;
}

Scenario draw_zoned_scenario(Random& random, Topology topology) {
  Scenario scenario = draw_scenario(random, topology);
  // A copy draws, so that the other scenarios keep their faults.
  Random fork(Random(random).draw_bits());
  const double probability = scenario.profile == Profile::kPermanentLoss ? 0.3 : 0.1;
  if (topology.cabinet_count == 0 && scenario.profile != Profile::kSmallDisks &&
      fork.draw_bool(probability)) {
    scenario.topology.cabinet_count = 6;
    if (topology.nodes_per_cabinet == 0) scenario.topology.nodes_per_cabinet = 1;
    scenario.zone_count = 3;
  }
  return scenario;
}

Scenario draw_degraded_link_scenario(Random& random, Topology topology) {
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kSingleFault) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kDegradedLink;
  scenario.fps = random.draw_element({3, 10, 30});
  return scenario;
}

Scenario draw_second_failure_scenario(Random& random, Topology topology) {
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kSingleFault) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kSecondFailure;
  scenario.controller_settings.merge_timeout = random.draw_element({2s, 10s, 60s});
  return scenario;
}

Scenario draw_cpu_quota_scenario(Random& random, Topology topology) {
  if (topology.cabinet_count == 0) topology.cabinet_count = 5 + random.draw_index(2);
  if (topology.nodes_per_cabinet == 0) topology.nodes_per_cabinet = 1;
  if (topology.channel_count == 0) topology.channel_count = 4 + random.draw_index(3);
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kSingleFault) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kCpuQuota;
  scenario.fps = random.draw_element({10, 30});
  scenario.retention = 600s;
  return scenario;
}

Scenario draw_on_demand_scenario(Random& random, Topology topology) {
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kSingleFault) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kOnDemand;
  scenario.fps = random.draw_element({2, 3});
  scenario.transcode_min_viewers = RaidAudience::kMinViewerCount;
  return scenario;
}

std::string format_scenario(const Scenario& scenario) {
  const Settings& settings = scenario.node_settings;
  return fmt::format(
      "profile={}, cabinet_count={}, nodes_per_cabinet={}, channel_count={}, rendition_count={}, "
      "fps={}, frame_padding_bytes={}, retention={}s, wal_file_bytes={}, cache_bytes={}, "
      "max_backfill_lag={}s, min_chunk_push_bytes={}, max_inline_segment_bytes={}, "
      "root_cabinet_count={}, "
      "region_count={}, max_channel_peer_count={}, "
      "replica_timeout={}s, network_delay={}s, disk_latency={}s, uplink_loss={}{}, "
      "max_clock_rate={}, zone_count={}, node_cores={:.2f}, transcode_min_viewers={}",
      get_profile_name(scenario.profile), scenario.topology.cabinet_count,
      scenario.topology.nodes_per_cabinet, scenario.topology.channel_count,
      scenario.renditions.size(), scenario.fps, scenario.frame_padding_bytes,
      to_seconds(scenario.retention), settings.wal_file_bytes, settings.cache_bytes,
      to_seconds(settings.max_backfill_lag), settings.min_chunk_push_bytes,
      settings.max_inline_segment_bytes, settings.root_cabinet_count, scenario.region_count,
      settings.max_channel_peer_count, to_seconds(scenario.controller_settings.replica_timeout),
      to_seconds(scenario.network_delay), to_seconds(scenario.disk_latency),
      scenario.uplink_loss.probability, scenario.uplink_loss.comes_in_bursts ? " in bursts" : "",
      scenario.max_clock_rate, scenario.zone_count, scenario.node_cores,
      scenario.transcode_min_viewers);
}

}  // namespace vmesh::sim
