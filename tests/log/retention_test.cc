// When segments expire: across restarts, replaced disks and upgrades.

#include <gmock/gmock.h>

#include <random>

#include "log/retention_timers.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr Duration kRetention = 60s;
constexpr int kWindowSegmentCount = 6;
constexpr int kSteadySegmentCount = kWindowSegmentCount + (kRetention + 10s) / 2s;

class RetentionTest : public testing::Test, public ScriptedCluster {
 protected:
  RetentionTest() {
    config.set_retention_ms(kRetention / 1ms);
    config.mutable_renditions(0)->add_candidates("d");
  }

  void start_stream(Duration duration) {
    start_cluster();
    send_hello("d");
    send_frames(kFps * (duration / 1s));
  }

  void expect_steady_segment_count(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2s) {
      send_frames(2 * kFps);
      ASSERT_THAT(nodes["a"].segments.size(),
                  AllOf(Ge(kSteadySegmentCount), Le(kSteadySegmentCount + 2)))
          << "after " << elapsed / 1s << " s";
    }
  }
};

TEST_F(RetentionTest, ExpiryContinuesAfterAllReplicasRestartTogether) {
  start_stream(90s);
  for (const char* node_id : {"a", "b", "c"}) nodes[node_id].core.reset();
  for (const char* node_id : {"a", "b", "c"}) restart_process(node_id);
  expect_steady_segment_count(80s);
}

TEST_F(RetentionTest, ExpiryContinuesAfterEveryDiskIsReplacedInTurn) {
  start_stream(90s);
  for (const char* node_id : {"a", "b", "c"}) {
    nodes[node_id].wal_entries.clear();
    nodes[node_id].segments.clear();
    start_node(node_id);
    send_frames(10 * kFps);
  }
  expect_steady_segment_count(80s);
}

TEST_F(RetentionTest, RepeatedRestartsOffAirNeitherPreventNorHastenExpiry) {
  start_stream(20s);
  send_ingest(ingest::kEnd);
  const auto restart_replicas_after = [&](Duration duration) {
    advance_time(duration);
    for (const char* node_id : {"a", "b", "c"}) nodes[node_id].core.reset();
    for (const char* node_id : {"a", "b", "c"}) restart_process(node_id);
  };
  for (int count = 0; count < 3; ++count) restart_replicas_after(20s);
  EXPECT_EQ(nodes["a"].segments.size(), 10);
  restart_replicas_after(20s);
  EXPECT_EQ(nodes["a"].segments.size(), kWindowSegmentCount);
}

TEST_F(RetentionTest, ChannelWithoutRetentionUsesTheSettingOfItsNode) {
  config.clear_retention_ms();
  for (auto& [node_id, node] : nodes) node.settings.self.set_default_retention_ms(800s / 1ms);
  start_stream(20s);
  send_ingest(ingest::kEnd);
  advance_time(790s);
  EXPECT_EQ(nodes["a"].segments.size(), 10);
  advance_time(30s);
  EXPECT_EQ(nodes["a"].segments.size(), kWindowSegmentCount);
}

TEST(RetentionTimersTest, ExpiresEachFloorAtItsEarliestStartTime) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    log::RetentionTimers timers;
    std::multimap<int, std::uint64_t> floors_by_time;
    for (int count = 0; count < 20; ++count) {
      const auto [time, floor] = *floors_by_time.emplace(random() % 30, 1 + random() % 30);
      timers.start_timer(floor, MonotonicTime(time * 1s));
    }
    std::uint64_t expected = 0;
    std::uint64_t actual = 0;
    for (int time = 0; time < 30; ++time) {
      for (auto [entry, end] = floors_by_time.equal_range(time); entry != end; ++entry) {
        expected = std::max(expected, entry->second);
      }
      actual = std::max<std::uint64_t>(actual, timers.take_expired(MonotonicTime(time * 1s)));
      ASSERT_EQ(actual, expected) << "round=" << round << ", time=" << time;
    }
  }
}

}  // namespace
}  // namespace vmesh::test
