#include "log/move_policy.h"

#include <gtest/gtest.h>

#include "log/link_delay.h"
#include "support/scripted_cluster.h"

namespace vmesh::log {
namespace {

class MovePolicyTest : public testing::Test {
 protected:
  MovePolicyTest() {
    pb::ChannelConfig config = test::create_channel_config();
    config.set_version(1);
    context.get_directory().update_channel(config);
    pb::Heartbeat::Lease lease;
    lease.set_best_link_delay_ms(30);
    for (const char* replica : {"a", "b"}) policy.handle_heartbeat_reply(replica, lease);
  }

  void set_link(LinkEstimate link) {
    context.set_link_source([this, link](const NodeId&) mutable {
      link.last_ack_time = context.get_time();
      return link;
    });
  }

  // Records a lag that starts at `lag`, and changes by `slope` seconds per second.
  void record_lags(Duration duration, Duration lag, double slope) {
    for (Duration elapsed{}; elapsed <= duration; elapsed += 10ms) {
      context.set_time(context.get_time() + 10ms);
      policy.record_lag(lag + from_seconds(slope * to_seconds(elapsed)));
    }
  }

  Context context{{}, 1, MonotonicTime(1h)};
  MovePolicy policy{context, test::kChannelId, {}};
};

TEST_F(MovePolicyTest, QuorumDelayIsFiniteWhileEstimatesGrowBetweenCalls) {
  context.set_link_source([round_trip = Duration(30ms)](const NodeId&) mutable {
    return LinkEstimate{.round_trip = round_trip += 1us};
  });
  const pb::Membership membership = test::create_channel_config().membership();
  EXPECT_LT(get_quorum_delay(context, membership, get_link_delay), 31ms);
}

TEST_F(MovePolicyTest, LagWithinLeaseDurationIsNotLagging) {
  record_lags(2s, 650ms, 0);
  EXPECT_FALSE(policy.is_lagging(200ms));
}

TEST_F(MovePolicyTest, ConstantLagAboveBudgetIsLaggingAfterOnePeriod) {
  record_lags(150ms, 700ms, 0);
  EXPECT_FALSE(policy.is_lagging(200ms));
  record_lags(50ms, 700ms, 0);
  EXPECT_TRUE(policy.is_lagging(200ms));
}

TEST_F(MovePolicyTest, ShrinkingBacklogOfBurstIsNotLagging) {
  record_lags(50ms, 700ms, 60);
  record_lags(300ms, 3700ms, -0.2);
  EXPECT_FALSE(policy.is_lagging(200ms));
}

TEST_F(MovePolicyTest, BacklogThatFallsSlowlyFromItsPeakIsNeverLagging) {
  record_lags(100ms, 670ms, 2);
  for (int index = 0; index < 100; ++index) {
    record_lags(0ms, 870ms - index * 2ms, 0);
    EXPECT_FALSE(policy.is_lagging(750ms));
  }
}

TEST_F(MovePolicyTest, BacklogOfTakeoverDoesNotBlameLink) {
  set_link({.queue_delay = 300ms});
  for (Duration input_delay{}; input_delay < 300ms; input_delay += 10ms) {
    context.set_time(context.get_time() + 10ms);
    policy.record_lag(input_delay, 800ms);
    EXPECT_FALSE(policy.should_leave_link());
  }
}

TEST_F(MovePolicyTest, QueueThatWouldDelayReleaseCountsAsLag) {
  record_lags(200ms, 300ms, 0);
  EXPECT_FALSE(policy.should_leave_link());
  set_link({.round_trip = 500ms});
  record_lags(200ms, 300ms, 0);
  EXPECT_TRUE(policy.should_leave_link());
}

TEST_F(MovePolicyTest, NewQueueOnBusyLinksWaitsForLaterReports) {
  set_link(
      {.round_trip = 500ms, .network_queue_delay = 470ms, .delivery_bytes_per_second = 100'000});
  record_lags(800ms, 300ms, 0);
  EXPECT_FALSE(policy.should_leave_link());
  record_lags(100ms, 300ms, 0);
  EXPECT_TRUE(policy.should_leave_link());
}

TEST_F(MovePolicyTest, CongestionOfTheReplicasIsNoReasonToMove) {
  set_link({.round_trip = 3s, .congestion_delay = 3s, .peer_congestion_delay = 300ms});
  record_lags(2s, 3s, 1);
  EXPECT_FALSE(policy.should_leave_link());
  set_link({.round_trip = 3s, .congestion_delay = 3s});
  EXPECT_TRUE(policy.should_leave_link());
}

TEST_F(MovePolicyTest, DelayThatOtherLinksHadMomentsAgoIsNoReasonToMove) {
  set_link({.queue_delay = 700ms});
  pb::Heartbeat::Lease lease;
  for (const std::uint32_t delay_ms : {600, 30}) {
    lease.set_best_link_delay_ms(delay_ms);
    policy.handle_heartbeat_reply("a", lease);
    record_lags(200ms, 700ms, 0);
  }
  EXPECT_FALSE(policy.should_leave_link());
  record_lags(2s, 700ms, 0);
  policy.handle_heartbeat_reply("a", lease);
  EXPECT_TRUE(policy.should_leave_link());
}

TEST_F(MovePolicyTest, LagOnHealthyLinksIsNoReasonToLeaveThem) {
  record_lags(2s, 700ms, 1);
  EXPECT_FALSE(policy.should_leave_link());
}

TEST_F(MovePolicyTest, PenaltyGrowsWithEachMoveAndHalvesIn10Seconds) {
  policy.raise_penalty();
  policy.raise_penalty();
  EXPECT_FALSE(policy.is_worth_moving(1400ms));
  context.set_time(context.get_time() + 10s);
  EXPECT_FALSE(policy.is_worth_moving(700ms));
  EXPECT_TRUE(policy.is_worth_moving(800ms));
}

}  // namespace
}  // namespace vmesh::log
