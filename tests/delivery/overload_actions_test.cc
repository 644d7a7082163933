#include <gtest/gtest.h>

#include "delivery/overload/overload_manager.h"
#include "delivery/serving/steering.h"
#include "delivery/uplink_settings.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kInterval = 250ms;
constexpr double kUplinkBps = 1e9;
constexpr LogNumber kLowestLog = kSourceLog + 2;

pb::ChannelConfig create_channel(pb::Priority priority) {
  pb::ChannelConfig config;
  config.set_id(1 + static_cast<ChannelId>(priority));
  config.set_priority(priority);
  for (const int bitrate_bps : {4'000'000, 2'000'000, 1'000'000}) {
    config.add_renditions()->set_bitrate_bps(bitrate_bps);
  }
  return config;
}

// A node whose measurements the test sets.
class OverloadActionsTest : public testing::Test {
 protected:
  OverloadActionsTest() {
    context.set_link_source(
        [this](const NodeId&) { return LinkEstimate{.congestion_delay = congestion_delay}; });
    sample.viewer_connection_count = 100;
  }

  // Viewers play the top rendition that is offered.
  void run_for(Duration duration) {
    const double seconds = to_seconds(kInterval);
    for (; duration > 0s; duration -= kInterval) {
      context.set_time(context.get_time() + kInterval);
      double bits = 0;
      for (const auto& [config, viewer_count] : audiences) {
        const auto number =
            static_cast<LogNumber>(kSourceLog + manager.get_withdrawn_count(*config));
        manager.register_ladder(*config);
        manager.record_segment_requests(*config, number, viewer_count / 8);
        bits += viewer_count * seconds *
                static_cast<double>(
                    config->renditions(static_cast<int>(number - kSourceLog)).bitrate_bps());
      }
      sample.viewer_bytes_total +=
          static_cast<std::uint64_t>(std::min(bits, kUplinkBps * seconds) / 8);
      sample.received_bytes_total += static_cast<std::uint64_t>(received_bps * seconds / 8);
      sample.protocol_cpu_time_total += kInterval / 5;
      sample.request_waits.add_wait(request_wait);
      manager.handle_resource_sample(sample, 20);
    }
  }

  bool admit_join(const pb::ChannelConfig& config, bool is_carried = true,
                  pb::AdmitRequest::Bound bound = pb::AdmitRequest::BOUND_CAPACITY) {
    pb::AdmitRequest request;
    request.set_bound(bound);
    return manager.admit_viewer(config, request, is_carried).admitted();
  }

  std::vector<std::size_t> list_withdrawn_counts() const {
    return {manager.get_withdrawn_count(low), manager.get_withdrawn_count(normal),
            manager.get_withdrawn_count(high)};
  }

  Context context{create_uplink_settings(kUplinkBps), 1, MonotonicTime{}};
  OverloadManager manager{context};
  const pb::ChannelConfig low = create_channel(pb::PRIORITY_LOW);
  const pb::ChannelConfig normal = create_channel(pb::PRIORITY_NORMAL);
  const pb::ChannelConfig high = create_channel(pb::PRIORITY_HIGH);
  std::map<const pb::ChannelConfig*, std::uint32_t> audiences;
  ResourceSample sample;
  Duration request_wait{};
  Duration congestion_delay{};
  double received_bps = 0;
};

using Counts = std::vector<std::size_t>;

TEST_F(OverloadActionsTest, WithdrawsLowerPrioritiesFirstWhateverTheirAudience) {
  audiences = {{&low, 240}, {&normal, 16}, {&high, 8}};
  run_for(30s);
  EXPECT_EQ(list_withdrawn_counts()[1], 0);
  EXPECT_GT(list_withdrawn_counts()[0], 0);
  EXPECT_FALSE(manager.is_refusing_rewind(high));
  audiences = {{&low, 8}, {&normal, 8}, {&high, 320}};
  for (int step = 0; step < 120; ++step) {
    run_for(kInterval);
    const Counts counts = list_withdrawn_counts();
    ASSERT_TRUE(counts[2] == 0 || counts[1] == 2);
    ASSERT_TRUE(counts[1] == 0 || counts[0] == 2);
  }
  EXPECT_EQ(list_withdrawn_counts(), (Counts{2, 2, 1}));
  audiences = {{&low, 48}, {&normal, 48}, {&high, 48}};
  run_for(15s);
  EXPECT_EQ(list_withdrawn_counts(), (Counts{0, 0, 0}));
}

TEST_F(OverloadActionsTest, RefusesAJoinThatWouldMakeAHigherPriorityStepDown) {
  audiences = {{&high, 216}};
  run_for(10s);
  EXPECT_FALSE(admit_join(normal));
  EXPECT_TRUE(admit_join(high));
}

TEST_F(OverloadActionsTest, RefusesLowerPrioritiesForAWhileAfterAHigherOne) {
  request_wait = 500ms;
  run_for(3s);
  EXPECT_FALSE(admit_join(high));
  request_wait = 0s;
  run_for(2500ms);
  EXPECT_FALSE(admit_join(normal));
  run_for(15s);
  EXPECT_TRUE(admit_join(low));
}

TEST_F(OverloadActionsTest, TakesItsActionsInOrderAsAQueueGrowsAndThenRecovers) {
  request_wait = 10ms;
  run_for(5s);
  EXPECT_EQ(manager.get_status().level, 0);
  EXPECT_TRUE(admit_join(normal));
  request_wait = 30ms;
  run_for(10s);
  EXPECT_TRUE(manager.is_refusing_rewind(normal));
  EXPECT_TRUE(admit_join(normal));
  request_wait = 45ms;
  run_for(3s);
  EXPECT_FALSE(admit_join(normal));
  EXPECT_TRUE(manager.admit_channel(normal));
  request_wait = 300ms;
  run_for(10s);
  EXPECT_FALSE(manager.admit_channel(normal));
  EXPECT_EQ(list_withdrawn_counts(), (Counts{0, 0, 0}));  // They would free no messages.
  EXPECT_TRUE(admit_join(normal, false, pb::AdmitRequest::BOUND_NONE));
  EXPECT_TRUE(manager.admit_channel(normal));
  request_wait = 0s;
  run_for(5s);
  EXPECT_TRUE(admit_join(normal));
  EXPECT_EQ(manager.get_status().level, 0);
}

TEST_F(OverloadActionsTest, OpensFewChannelsForRequestsWithoutAJoinOnceAQueueStands) {
  const auto count_channels = [&] {
    int count = 0;
    while (count < 1000 && manager.admit_viewer_channel(normal)) ++count;
    return count;
  };
  EXPECT_EQ(count_channels(), 1000);
  request_wait = 12ms;
  run_for(3s);
  EXPECT_LE(count_channels(), 17);
  run_for(10s);
  EXPECT_LE(count_channels(), 4);
  EXPECT_TRUE(admit_join(normal, false));
  EXPECT_TRUE(manager.admit_viewer_channel(normal));
}

TEST_F(OverloadActionsTest, LimitsRejoinsAndSlowsSteeringOnlyWhileCongested) {
  const auto count_rejoins = [&] {
    int count = 0;
    while (count < 1000 && manager.admit_rejoin()) ++count;
    return count;
  };
  run_for(1s);
  EXPECT_EQ(count_rejoins(), 1000);
  EXPECT_EQ(manager.get_status().steering_interval, kSteeringInterval);
  EXPECT_FALSE(manager.get_status().sends_progress);
  request_wait = 60ms;
  run_for(3s);
  EXPECT_LT(count_rejoins(), 10);
  EXPECT_GT(manager.get_status().steering_interval, kSteeringInterval);
  EXPECT_TRUE(manager.get_status().sends_progress);
}

TEST_F(OverloadActionsTest, ShedsNothingForBurstsOrForAQueueWithoutViewers) {
  for (int step = 0; step < 20; ++step) {
    request_wait = step % 2 == 0 ? 400ms : 1ms;
    run_for(step % 2 == 0 ? 1250ms : 750ms);
    EXPECT_TRUE(admit_join(normal));
  }
  sample.viewer_connection_count = 10;
  request_wait = 150ms;
  run_for(10s);
  EXPECT_TRUE(admit_join(normal));
  EXPECT_EQ(manager.get_status().level, 0);
}

TEST_F(OverloadActionsTest, RefusesJoinsAtANodeWithFewViewersWhileTheFleetRefusesMany) {
  sample.viewer_connection_count = 10;
  request_wait = 150ms;
  manager.record_refusals(3, /*is_secure=*/false);
  run_for(3s);
  EXPECT_TRUE(admit_join(normal));
  manager.record_refusals(20, /*is_secure=*/false);
  run_for(10s);
  EXPECT_FALSE(admit_join(normal));
  run_for(20s);
  EXPECT_TRUE(admit_join(normal));
}

TEST_F(OverloadActionsTest, RefusesJoinsOnceEveryBurstKeepsPlayingViewersWaiting) {
  const auto run_segment = [&](Duration burst_wait) {
    sample.response_waits.add_wait(burst_wait);
    run_for(2s);
    return admit_join(normal);
  };
  for (const Duration wait : {100ms, 100ms, 3000ms, 100ms, 100ms}) EXPECT_TRUE(run_segment(wait));
  run_segment(700ms);
  EXPECT_FALSE(run_segment(700ms));
}

TEST_F(OverloadActionsTest, RefusesJoinsForBarriersThatLoadDelaysButNotForLongPaths) {
  RequestId request_id = 0;
  const auto run_polls = [&](Duration delay, Duration duration) {
    for (; duration > 0s; duration -= kInterval) {
      const MonotonicTime now = context.get_time();
      context.set_time(now - delay);
      manager.record_request({.request_id = ++request_id, .kind = ViewerRequest::Kind::kPlaylist});
      context.set_time(now);
      manager.record_response({.request_id = request_id, .status = 200});
      run_for(kInterval);
    }
    return admit_join(normal);
  };
  EXPECT_TRUE(run_polls(500ms, 30s));
  request_wait = 5ms;
  EXPECT_TRUE(run_polls(550ms, 30s));
  EXPECT_FALSE(run_polls(900ms, 3s));
  EXPECT_TRUE(run_polls(500ms, 10s));
}

TEST_F(OverloadActionsTest, IgnoresDipsOfAQueueWhileJoinsWaitButNotItsEnd) {
  const auto count_admissions = [&](Duration wait, Duration duration) {
    int count = 0;
    for (request_wait = wait; duration > 0s; duration -= kInterval) {
      run_for(kInterval);
      count += admit_join(normal) ? 1 : 0;
    }
    return count;
  };
  count_admissions(80ms, 60s);
  EXPECT_EQ(count_admissions(15ms, 5s), 0);
  count_admissions(80ms, 5s);
  count_admissions(0ms, 5s);
  EXPECT_EQ(count_admissions(0ms, 5s), 20);
}

TEST_F(OverloadActionsTest, RefusesJoinsForTheDelayOfTheLogCore) {
  manager.set_log_delay(60ms);
  run_for(kInterval);
  EXPECT_FALSE(admit_join(normal));
}

TEST_F(OverloadActionsTest, RefusesJoinsForCongestionThatComesWithViewersButNotForALongerRoute) {
  run_for(60s);
  congestion_delay = 150ms;
  run_for(20s);
  EXPECT_TRUE(admit_join(normal));
  sample.viewer_connection_count = 300;
  congestion_delay = 280ms;
  run_for(60s);
  EXPECT_FALSE(admit_join(normal));
  sample.viewer_connection_count = 100;
  run_for(5s);
  EXPECT_TRUE(admit_join(normal));
}

TEST_F(OverloadActionsTest, LimitsHandshakesThatFillTheCpuAndAdmitsTheirViewers) {
  constexpr double kCapacity = 1000;  // Handshakes a second.
  const auto offer_handshakes = [&](double offered_rate, Duration duration) {
    for (; duration > 0s; duration -= kInterval) {
      const double rate = std::min({offered_rate, kCapacity, manager.get_status().handshake_limit});
      sample.handshake_waits.count += static_cast<std::uint64_t>(rate * to_seconds(kInterval));
      sample.viewer_cpu_time_total = sample.viewer_active_time_total +=
          from_seconds(to_seconds(kInterval) * rate / kCapacity);
      request_wait = rate > 0.9 * kCapacity ? 70ms : 2ms;
      run_for(kInterval);
    }
  };
  offer_handshakes(3 * kCapacity, 20s);
  for (int step = 0; step < 60; ++step) {
    offer_handshakes(3 * kCapacity, 1s);
    EXPECT_NEAR(manager.get_status().handshake_limit, 0.9 * kCapacity, 0.2 * kCapacity);
    EXPECT_TRUE(admit_join(normal));
  }
  offer_handshakes(0.2 * kCapacity, 10s);
  EXPECT_EQ(manager.get_status().handshake_limit, HandshakeLimiter::kUnlimitedRate);
}

TEST_F(OverloadActionsTest, AsksOtherNodesOnlyWithinABudgetWhileBusy) {
  const auto count_requests = [&] {
    int count = 0;
    while (count < 1000 && manager.admit_remote_request()) ++count;
    return count;
  };
  EXPECT_EQ(count_requests(), 1000);
  request_wait = 60ms;
  run_for(3s);
  EXPECT_LT(count_requests(), 40);
  manager.record_remote_admission();
  EXPECT_EQ(count_requests(), 3);
}

TEST_F(OverloadActionsTest, WithdrawsRelayedBytesFromSubscribersToo) {
  manager.register_ladder(normal);
  received_bps = 500e6;
  request_wait = 35ms;
  run_for(5s);
  EXPECT_FALSE(manager.admit_rendition(normal, kSourceLog));
  EXPECT_TRUE(manager.admit_rendition(normal, kLowestLog));
  EXPECT_EQ(manager.get_unrelayed_count(normal), 0);
  request_wait = 300ms;
  run_for(3s);
  ASSERT_EQ(manager.get_unrelayed_count(normal), 1);

  OverloadManager subscriber(context);
  pb::DeliveryMessage message;
  message.set_withdrawn_count(1);
  message.mutable_notice();
  subscriber.record_source_withdrawal("relay", normal.id(), message);
  EXPECT_FALSE(subscriber.take_withdrawal());  // That source may not be the one that pushes.
  message.mutable_push();
  subscriber.record_source_withdrawal("relay", normal.id(), message);
  EXPECT_TRUE(subscriber.take_withdrawal());
  EXPECT_EQ(subscriber.get_withdrawn_count(normal), 1);
  EXPECT_EQ(subscriber.get_unrelayed_count(normal), 1);
  message.Clear();
  message.mutable_notice();
  subscriber.record_source_withdrawal("other", normal.id(), message);
  EXPECT_EQ(subscriber.get_withdrawn_count(normal), 1);
  subscriber.record_source_withdrawal("relay", normal.id(), message);
  EXPECT_EQ(subscriber.get_withdrawn_count(normal), 0);

  request_wait = 0s;
  run_for(15s);
  EXPECT_EQ(manager.get_unrelayed_count(normal), 0);
}

}  // namespace
}  // namespace vmesh::delivery
