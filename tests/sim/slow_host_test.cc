// Makes some of 30 nodes slow, and measures the evacuation and what it gains.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <memory>
#include <span>

#include "control/cluster_state.h"
#include "core/channel.h"
#include "sim/fault_injector.h"

namespace vmesh::sim {
namespace {

constexpr std::size_t kSlowNodeCount = 3;
constexpr Duration kSegmentDuration = 2s;

class SlowHostTest : public testing::Test {
 protected:
  struct Delays {
    Duration acknowledgement{};
    Duration segment{};  // Of the last segment, plus the time by which the next one is overdue.
  };

  SlowHostTest() {
    auditor.attach(cluster, history);
    for (const auto& [id, process] : cluster.get_context().processes) {
      environment.schedule(environment.get_random().draw_duration(0s, 200ms),
                           [&host = *process] { host.start(); });
    }
    environment.run_for(3s);
    workload.create_channels();
    environment.run_for(8s);
  }

  // Selects two replicas of one channel, and then replicas of the next ones.
  void select_slow_nodes() {
    slow_ids.insert(cluster.get_channels().begin()->second.membership().replicas(1));
    for (const auto& [name, config] : cluster.get_channels()) {
      if (slow_ids.size() < kSlowNodeCount) slow_ids.insert(config.membership().replicas(0));
    }
  }

  // Returns the highest delays in `duration`, of the clients at nodes that are not slow.
  Delays measure_delays(Duration duration) {
    Delays delays;
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      environment.run_for(20ms);
      for (const ChannelClients& channel : workload.get_channels()) {
        if (!slow_ids.contains(channel.broadcaster.get_node().get_id())) {
          delays.acknowledgement =
              std::max(delays.acknowledgement, channel.broadcaster.compute_acknowledgement_delay());
        }
        for (const Probe& probe : channel.probes) {
          if (slow_ids.contains(probe.get_node().get_id())) continue;
          const Duration age = environment.get_time() - probe.get_advance_time();
          delays.segment =
              std::max(delays.segment,
                       probe.get_segment_delay() + std::max<Duration>(age - kSegmentDuration, 0s));
        }
      }
    }
    return delays;
  }

  // Polls each channel at each node that is not slow, once per segment. Returns the sorted waits.
  std::vector<Duration> measure_poll_waits(int round_count) {
    const auto waits = std::make_shared<std::vector<Duration>>();
    for (int round = 0; round < round_count; ++round) {
      for (NodeHost* node : cluster.get_nodes()) {
        if (slow_ids.contains(node->get_id())) continue;
        for (const auto& [name, config] : cluster.get_channels()) {
          const auto record_wait = [this, waits, index = waits->size(),
                                    start_time = environment.get_time()](const auto& response) {
            if (response.status == 200) waits->at(index) = environment.get_time() - start_time;
          };
          waits->push_back(kSegmentDuration);
          node->send_viewer_request(
              {.kind = ViewerRequest::Kind::kPlaylist, .channel = name, .rendition = "source"},
              record_wait);
        }
      }
      environment.run_for(kSegmentDuration);
    }
    std::vector<Duration> sorted_waits = *waits;
    std::ranges::sort(sorted_waits);
    return sorted_waits;
  }

  // By channel name.
  [[nodiscard]] std::map<std::string, std::size_t> count_slow_replicas() const {
    std::map<std::string, std::size_t> counts;
    for (const auto& [name, config] : cluster.get_channels()) {
      for (const NodeId& node_id : config.membership().replicas()) {
        if (slow_ids.contains(node_id)) ++counts[name];
      }
    }
    return counts;
  }

  [[nodiscard]] bool has_slow_replica_or_standby() const {
    for (const auto& [name, config] : cluster.get_channels()) {
      for (const pb::RenditionConfig& rendition : config.renditions()) {
        if (slow_ids.contains(rendition.candidates(1)) ||
            slow_ids.contains(rendition.candidates(2)))
          return true;
      }
    }
    return !count_slow_replicas().empty();
  }

  std::uint64_t get_event_count(std::string_view name) {
    return cluster.get_context().event_counts[name];
  }

  // Call as the nodes of slow_ids become slow.
  void check_evacuation(Duration max_segment_delay) {
    const MonotonicTime start_time = environment.get_time();
    std::size_t replica_count = 0;
    for (const auto& [name, count] : count_slow_replicas()) replica_count += count;
    environment.run_for(16s);
    const Delays before = measure_delays(8s);
    EXPECT_EQ(get_event_count("replica_replacement_started"), 0);
    const auto has_fast_quorums = [&] {
      return std::ranges::all_of(count_slow_replicas(),
                                 [](const auto& entry) { return entry.second < 2; });
    };
    ASSERT_TRUE(environment.run_until(has_fast_quorums, 30s));
    const Duration quorum_duration = environment.get_time() - start_time;
    ASSERT_TRUE(environment.run_until([&] { return !has_slow_replica_or_standby(); }, 60s));
    const Duration evacuation_duration = environment.get_time() - start_time;
    environment.run_for(10s);
    const Delays after = measure_delays(8s);
    fmt::print(
        "{} replicas; fast quorums after {} s, evacuated after {} s; acknowledgement delay {} -> "
        "{} "
        "ms, segment delay {} -> {} ms\n",
        replica_count, quorum_duration / 1s, evacuation_duration / 1s, before.acknowledgement / 1ms,
        after.acknowledgement / 1ms, before.segment / 1ms, after.segment / 1ms);
    EXPECT_LT(after.acknowledgement, before.acknowledgement / 2);
    EXPECT_LT(after.segment, max_segment_delay);

    const std::uint64_t standby_change_count = get_event_count("candidates_changed");
    faults.heal_all();
    is_healed = true;
    environment.run_for(25s);
    EXPECT_EQ(get_event_count("replica_replacement_started"), replica_count);
    EXPECT_EQ(get_event_count("replica_replaced"), replica_count);
    EXPECT_EQ(get_event_count("candidates_changed"), standby_change_count);
    EXPECT_TRUE(count_slow_replicas().empty());
    EXPECT_EQ(workload.find_lagging_client(), "");
    workload.finish_sessions();
    workload.fetch_retained_segments();
  }

  Environment environment{1, TraceLevel::kOff};
  Scenario scenario{.topology = {10, 3, 20},
                    .renditions = {{"source"}, {"low", 1000, 10'000}},
                    .fps = 2,
                    .network_delay = 5ms,
                    .disk_latency = 1ms};
  Auditor auditor;
  History history{environment, scenario, auditor};
  Cluster cluster{environment, scenario, auditor};
  Workload workload{cluster, history};
  FaultInjector faults{cluster, auditor, workload};
  std::set<NodeId> slow_ids;
  bool is_healed = false;
};

TEST_F(SlowHostTest, EvacuatesNodesBehindALongQueue) {
  select_slow_nodes();
  for (const NodeId& node_id : slow_ids) {
    faults.slow_down_host(cluster.get_node(node_id), 1s, FaultInjector::kPermanent);
  }
  check_evacuation(500ms);
}

TEST_F(SlowHostTest, EvacuatesNodesThatWaitForACpu) {
  select_slow_nodes();
  environment.schedule_periodically(410ms, [this] {
    if (is_healed) return;
    for (const NodeId& node_id : slow_ids) {
      NodeHost& node = cluster.get_node(node_id);
      node.pause();
      environment.schedule(400ms, [&node] { node.resume(); });
    }
  });
  check_evacuation(3s);  // These nodes keep some primaries.
}

// Successive slots are both relays of a channel, and usually share a host.
TEST_F(SlowHostTest, PollsBypassSlowRelaysAndReplicasBeforeTheirEvacuation) {
  measure_poll_waits(2);
  for (NodeHost* node : std::span(cluster.get_cabinets().front().nodes).first(2)) {
    slow_ids.insert(node->get_id());
    faults.slow_down_host(*node, 250ms, FaultInjector::kPermanent);
  }
  measure_poll_waits(2);
  const std::vector<Duration> waits = measure_poll_waits(5);
  const auto late_count = std::ranges::count_if(waits, [](Duration wait) { return wait > 250ms; });
  fmt::print("{} of {} polls waited over 250 ms; median {} ms, longest {} ms\n", late_count,
             waits.size(), waits[waits.size() / 2] / 1ms, waits.back() / 1ms);
  EXPECT_EQ(late_count, 0);
  EXPECT_EQ(get_event_count("replica_replacement_started"), 0);
}

TEST_F(SlowHostTest, MovesNoReplicaIfAllNodesHaveAQueue) {
  for (NodeHost* node : cluster.get_nodes()) {
    faults.slow_down_host(*node, environment.get_random().draw_duration(100ms, 500ms),
                          FaultInjector::kPermanent);
  }
  environment.run_for(45s);
  EXPECT_EQ(get_event_count("replica_replacement_started"), 0);
}

}  // namespace
}  // namespace vmesh::sim
