#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <tuple>

#include "sim/fault_injector.h"
#include "sim/simulation.h"

namespace vmesh::sim {
namespace {

TEST(MergeSeedTest, ListsASegmentThatWasCommittedJustBeforeAPowerLoss) {
  for (const std::uint64_t seed : {17, 2139, 2306, 3074}) {
    const RunResult result =
        run_simulation(seed, {.runs_second_failure = true, .low_latency = seed == 3074});
    EXPECT_EQ(result.violated_promise, "") << "seed=" << seed;
  }
}

TEST(MergeSeedTest, ResumesWithTheExcludedReplicaAfterTheLossOfASurvivor) {
  for (std::uint64_t seed = 31; seed <= 50; ++seed) {
    const RunResult result =
        run_simulation(seed, {.runs_second_failure = true, .loses_survivor = true});
    EXPECT_EQ(result.violated_promise, "") << "seed=" << seed;
  }
}

// A replica that has lost power needs the replies of both others, unless two merge.
class SlowReplicaTest : public testing::Test {
 public:
  SlowReplicaTest() {
    auditor.attach(cluster, history);
    for (const auto& [id, process] : cluster.get_context().processes) process->start();
    environment.run_for(3s);
    workload.create_channels();
    environment.run_for(8s);
  }

  const pb::ChannelConfig& get_config() { return cluster.get_channels().begin()->second; }
  NodeHost& get_replica(int index) {
    return cluster.get_node(get_config().membership().replicas(index));
  }
  ViewerResponse reload_playlist() {
    const auto response = std::make_shared<ViewerResponse>();
    client.send_request(get_replica(0),
                        {.kind = ViewerRequest::Kind::kPlaylist,
                         .channel = get_config().name(),
                         .rendition = "low"},
                        [response](const ViewerResponse& result) { *response = result; });
    environment.run_for(4s);
    return *response;
  }

  // Puts `queue_delay` between one replica and the other nodes, but not the controllers, and cuts
  // the power of another replica. The channel must advance or merge within 120 s of its return
  // (P23).
  void expect_resumption(Duration queue_delay) {
    ASSERT_EQ(reload_playlist().status, 200);
    Partition partition{.inside = {get_replica(1).get_address()},
                        .blocks_clients = false,
                        .loss_probability = 0,
                        .queue_delay = queue_delay};
    for (const NodeHost* node : cluster.get_nodes()) partition.outside.insert(node->get_address());
    std::ignore = cluster.get_network().add_partition(partition);
    faults.cut_power(faults.create_node_target(get_replica(2)), 12s);
    environment.run_for(12s + 120s);
    if (!get_config().merges().empty()) return;
    const ViewerResponse response = reload_playlist();
    ASSERT_EQ(response.status, 200) << "P23: the playlist has stalled";
    // Fewer than 10 segments precede the faults.
    EXPECT_THAT(*response.body, testing::ContainsRegex("MEDIA-SEQUENCE:[1-9][0-9]"))
        << "P23: the playlist has stalled";
  }

  Environment environment{1, TraceLevel::kOff};
  const Scenario scenario{.topology = {4, 1, 1},
                          .renditions = {{"source"}, {"low", 1000, 10'000}},
                          .fps = 2,
                          .network_delay = 5ms,
                          .disk_latency = 1ms};
  Auditor auditor;
  History history{environment, scenario, auditor};
  Cluster cluster{environment, scenario, auditor};
  Workload workload{cluster, history};
  FaultInjector faults{cluster, auditor, workload};
  ViewerClient client{cluster, history};
};

TEST_F(SlowReplicaTest, ReconcilesAtARoundTripOf2Seconds) { expect_resumption(1s); }

// An open bug: tests/bugs/capacity/slow_replica_blocks_reconciliation.py runs it.
TEST_F(SlowReplicaTest, DISABLED_ReconcilesAtARoundTripOf5Seconds) { expect_resumption(2500ms); }

TEST_F(SlowReplicaTest, IsExcludedByAMergeAndEndsTheOldPlaylistsAtItsReturn) {
  const pb::ChannelConfig& config = get_config();
  faults.slow_down_host(get_replica(1), 5s, FaultInjector::kPermanent);
  faults.cut_power(faults.create_node_target(get_replica(2)), 12s);
  ASSERT_TRUE(environment.run_until([&] { return !config.merges().empty(); }, 120s));
  environment.run_for(5s);
  EXPECT_TRUE(is_shed(reload_playlist()));

  faults.heal_all();
  ASSERT_TRUE(environment.run_until(
      [&] { return config.merges(0).outcome() != pb::MERGE_OUTCOME_UNKNOWN; }, 60s));
  environment.run_for(2s);
  const ViewerResponse response = reload_playlist();
  ASSERT_EQ(response.status, 200);
  EXPECT_THAT(*response.body, testing::EndsWith("#EXT-X-ENDLIST\n"));
}

}  // namespace
}  // namespace vmesh::sim
