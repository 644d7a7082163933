#include "sim/small_disks.h"

#include <algorithm>

#include "ingest/pacer.h"

namespace vmesh::sim {
namespace {

constexpr Duration kWindowFillDuration = 40s;  // The playlist, the retention and its margin.
constexpr Duration kFastPublisherDuration = 30s;
constexpr Duration kListingTimeout = 15s;  // P7, after a broadcaster vanishes.
constexpr std::size_t kFastFramePaddingBytes = 48 << 10;

}  // namespace

void configure_small_disks(Random& random, Scenario& scenario) {
  scenario.fps = 2;
  scenario.retention = 15s;
  scenario.controller_settings.replica_timeout = random.draw_element({1s, 4s});
  scenario.node_settings.wal_file_bytes = 64 << 10;
  scenario.node_settings.disk_reserve_bytes = 384 << 10;
}

void fill_retention_windows(Cluster& cluster, Workload& workload) {
  Environment& environment = cluster.get_environment();
  for (ChannelClients& channel : workload.get_channels()) {
    channel.broadcaster.set_frame_padding(
        environment.get_plan_random().draw_element({1 << 10, 3 << 10, 6 << 10}));
  }
  environment.run_for(kWindowFillDuration);
}

void limit_disks(Cluster& cluster, const Cabinet& lost_cabinet) {
  const auto get_demand = [](const NodeHost* node) {
    std::uint64_t byte_count = 0;
    const pb::NodeReport report = node->create_report();
    for (const pb::ReplicaReport& replica : report.replicas()) byte_count += replica.demand_bytes();
    return byte_count;
  };
  std::uint64_t total_bytes = 0;
  for (const NodeHost* node : cluster.get_nodes()) total_bytes += get_demand(node);
  const std::uint64_t mean_bytes =
      total_bytes / (cluster.get_nodes().size() - lost_cabinet.nodes.size());
  const Settings& settings = cluster.get_scenario().node_settings;
  for (NodeHost* node : cluster.get_nodes()) {
    node->get_disk().set_capacity(std::max(mean_bytes * 3 / 2, get_demand(node) * 5 / 4) +
                                  settings.disk_reserve_bytes + settings.wal_file_bytes);
  }
}

void run_fast_publisher(Cluster& cluster, History& history, ChannelClients& channel) {
  Environment& environment = cluster.get_environment();
  Broadcaster& broadcaster = channel.broadcaster;
  channel.exceeds_limits = true;
  const std::size_t padding_bytes = broadcaster.get_frame_padding();
  broadcaster.set_frame_padding(environment.get_plan_random().draw_element<std::size_t>(
      {padding_bytes, kFastFramePaddingBytes}));
  broadcaster.set_speed(20);
  broadcaster.start_session();
  const SessionHistory& session = history.get_session(broadcaster.get_session_id());
  environment.run_for(kFastPublisherDuration);
  const Duration lead = Duration(1s) * session.acknowledged_count / cluster.get_scenario().fps -
                        kFastPublisherDuration;
  require(lead <= ingest::Pacer::kMaxLead + 1s, "P24",
          "channel={}: the acknowledged frames are {:.1f} s ahead of real time", channel.name,
          to_seconds(lead));

  broadcaster.vanish();
  const auto is_listed = [&] {
    return std::ranges::all_of(history.get_sessions(), [&](const auto& entry) {
      return entry.second.channel != channel.name ||
             entry.second.listed_count >= entry.second.acknowledged_count;
    });
  };
  environment.run_for(kListingTimeout);
  require(is_listed(), "P7 delay", "channel={} has unlisted acknowledged frames", channel.name);
}

}  // namespace vmesh::sim
