// Moves of a lease to a standby whose host has a queue.

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

class CongestedStandbyTest : public TranscodeTest {
 protected:
  // Each link shows the congestion of both ends. Only `queue_delays` is in its own queue delay.
  void set_congestion_delays(const std::map<NodeId, Duration>& delays) {
    congestion_delays_ = delays;
    for (const auto& [node_id, node] : nodes) {
      node.core->set_link_source([this, id = node_id](const NodeId& peer) {
        return LinkEstimate{.round_trip = {},
                            .round_trip_variation = {},
                            .queue_delay = std::max(queue_delays[id], queue_delays[peer]),
                            .congestion_delay = congestion_delays_[id],
                            .peer_congestion_delay = congestion_delays_[peer],
                            .last_ack_time = nodes.at(id).receive_times[peer]};
      });
    }
    send_frames(30);  // The standbys answer a checkpoint.
  }

  void overload_primary(int rendition_index, double cores) {
    config.mutable_renditions(rendition_index)
        ->set_cpu_us_per_frame(static_cast<std::uint32_t>(cores * 1'000'000 / kFps));
    nodes["x"].frame_cost = 1ms;
    publish_config();
    send_frames(40);
  }

  void stall_streams_of_primary() {
    queue_delays["x"] = 500ms;
    drop_filter = [](const NodeId& source, const SendMessage& send) {
      return source == "x" && send.lane != Lane::kDatagram;
    };
    send_frames(12);
  }

 private:
  std::map<NodeId, Duration> congestion_delays_;
};

TEST_F(CongestedStandbyTest, DegradedPrimarySkipsCongestedStandby) {
  start_stream();
  set_congestion_delays({{"y", 200ms}});
  stall_streams_of_primary();
  EXPECT_EQ(get_holder(kHighLog), "z");
  EXPECT_EQ(get_cause(), "degraded_link");
}

TEST_F(CongestedStandbyTest, DegradedPrimaryKeepsLeaseIfAllStandbysAreCongested) {
  start_stream();
  set_congestion_delays({{"y", 200ms}, {"z", 200ms}});
  stall_streams_of_primary();
  EXPECT_EQ(get_holder(kHighLog), "x");
}

TEST_F(CongestedStandbyTest, OverloadedPrimaryPausesIfStandbysShareItsCongestion) {
  start_stream();
  set_congestion_delays({{"x", 200ms}, {"y", 150ms}, {"z", 250ms}});
  overload_primary(1, 2.5);
  EXPECT_EQ(get_holder(kHighLog), "x");
  EXPECT_TRUE(get_live_edge(kHighLog).paused());

  set_congestion_delays({});
  EXPECT_EQ(get_holder(kHighLog), "y");
}

TEST_F(CongestedStandbyTest, OverloadedPrimaryMovesToMeasurablyLessCongestedStandby) {
  start_stream();
  set_congestion_delays({{"x", 200ms}, {"y", 150ms}, {"z", 60ms}});
  overload_primary(1, 2.5);
  EXPECT_EQ(get_holder(kHighLog), "z");
  EXPECT_EQ(get_cause(), "cpu_overload");
}

TEST_F(CongestedStandbyTest, LowestRenditionMovesInSharedCongestion) {
  start_stream(4, 8);
  set_congestion_delays({{"x", 200ms}, {"y", 200ms}, {"z", 200ms}});
  overload_primary(3, 5);
  EXPECT_EQ(get_holder(kLowLog), "y");
}

}  // namespace
}  // namespace vmesh::test
