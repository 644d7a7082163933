#include "delivery/overload/load_triggers.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "delivery/overload/overload_manager.h"
#include "delivery/uplink_settings.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr double kCeilingBps = 1e9;

// A node with two peers, whose links both have the estimate `link`.
class LoadTriggersTest : public testing::Test {
 protected:
  LoadTriggersTest() {
    context.set_link_source([this](const NodeId&) { return link; });
    for (const char* node_id : {"a", "b"}) {
      pb::NodeInfo node;
      node.set_id(node_id);
      node.set_cabinet(node_id);
      context.get_directory().update_node(node);
      manager.record_peer(node_id);
    }
  }

  // Viewers take up to `viewer_bps`, within the limit.
  void add_samples(int count, double viewer_bps, double peer_bps = 0) {
    const auto compute_size = [](double rate_bps) {
      return static_cast<std::uint64_t>(rate_bps / 8 * to_seconds(kSampleInterval));
    };
    for (int index = 0; index < count; ++index) {
      context.set_time(link.last_ack_time = context.get_time() + kSampleInterval);
      link.round_trip += 1ns;  // Marks a new measurement.
      sample.viewer_bytes_total += compute_size(std::min(viewer_bps, get_limit_bps()));
      sample.peer_bytes_total += compute_size(peer_bps);
      sample.viewer_queue_delay = viewer_bps > get_limit_bps() ? 1s : 0s;
      manager.handle_resource_sample(sample);
    }
  }

  [[nodiscard]] double get_limit_bps() const { return manager.get_status().egress_limit_bps; }

  Context context{create_uplink_settings(kCeilingBps), 1, MonotonicTime{}};
  OverloadManager manager{context};
  LinkEstimate link{.base_round_trip = 30ms};
  ResourceSample sample;
};

TEST_F(LoadTriggersTest, LimitsEgressForAQueueThatTheLinksHaveAddedToTheirBase) {
  for (int step = 0; step < 3; ++step, link.base_round_trip += 30ms) add_samples(8, 40e6);
  EXPECT_LE(get_limit_bps(), 40e6);
}

TEST_F(LoadTriggersTest, ProbesThreeOtherCabinetsOnlyWhileViewersHaveBytesInFlight) {
  pb::NodeInfo node;
  node.set_id("c");
  node.set_cabinet("c");
  context.get_directory().update_node(node);
  const auto count_last_probes = [&](int sample_count) {
    std::size_t count = 0;
    for (int index = 0; index < sample_count; ++index) {
      add_samples(1, 40e6);
      context.get_timers().run_due_timers(context.get_time() + kSampleInterval);
      count = context.take_effects().size();
    }
    return count;
  };
  EXPECT_EQ(count_last_probes(4), 0);
  sample.viewer_unacknowledged_bytes = 100'000;
  EXPECT_EQ(count_last_probes(40), 3);
  sample.viewer_unacknowledged_bytes = 0;
  EXPECT_EQ(count_last_probes(12), 0);
}

TEST_F(LoadTriggersTest, LowersTheJoinShareWhileSegmentsAreOverdue) {
  for (const auto& [queue_delay, join_share] : {std::pair(0s, 0.8), {2s, 0.5}, {0s, 0.8}}) {
    sample.viewer_queue_delay = queue_delay;
    for (int index = 0; index < 20; ++index) {
      context.set_time(context.get_time() + kSampleInterval);
      manager.handle_resource_sample(sample);
    }
    EXPECT_EQ(manager.get_status().join_share, join_share) << queue_delay.count();
  }
}

TEST_F(LoadTriggersTest, RestoresEgressWithinFifteenSecondsOfALongerRoute) {
  add_samples(8, 40e6);
  link.base_round_trip += 100ms;
  add_samples(15s / kSampleInterval, 40e6);
  EXPECT_GE(get_limit_bps(), 40e6);
}

TEST_F(LoadTriggersTest, AdmitsNoViewerToTheShareOfTheUplinkThatPeersUse) {
  pb::ChannelConfig config;
  for (const int bitrate_bps : {6'000'000, 750'000})
    config.add_renditions()->set_bitrate_bps(bitrate_bps);
  manager.register_ladder(config);
  pb::AdmitRequest request;
  request.set_bound(pb::AdmitRequest::BOUND_CAPACITY);
  manager.record_segment_requests(config, kSourceLog, 1);
  add_samples(20, 0.88 * kCeilingBps);
  EXPECT_TRUE(manager.admit_viewer(config, request, true).admitted());
  add_samples(20, 0.02 * kCeilingBps, 0.86 * kCeilingBps);
  EXPECT_FALSE(manager.admit_viewer(config, request, true).admitted());
}

}  // namespace
}  // namespace vmesh::delivery
