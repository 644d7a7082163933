#include <gtest/gtest.h>

#include "link/congestion_meter.h"
#include "link/test_path.h"

namespace vmesh::link {
namespace {

constexpr MonotonicTime kStartTime{1h};

// Records `delays`, one per link, for 100 ms. Returns the result.
Duration measure_congestion(const std::vector<Duration>& delays) {
  CongestionMeter meter;
  for (Duration time{}; time <= 100ms; time += 25ms) {
    for (LinkId id = 0; id < delays.size(); ++id) {
      meter.record_queue_delay(id, delays[id], kStartTime + time);
    }
  }
  return meter.get_delay(kStartTime + 100ms);
}

TEST(CongestionMeterTest, CountsOnlyADelayThatMostLinksShare) {
  EXPECT_EQ(measure_congestion({900ms}), 0ms);
  EXPECT_EQ(measure_congestion({900ms, 0ms}), 0ms);
  EXPECT_EQ(measure_congestion({900ms, 900ms, 900ms, 900ms, 0ms, 0ms}), 0ms);
  EXPECT_NEAR(to_seconds(measure_congestion({900ms, 300ms})), 0.3, 0.02);
  EXPECT_NEAR(to_seconds(measure_congestion({900ms, 400ms, 900ms, 300ms, 0ms, 500ms})), 0.3, 0.02);
}

TEST(CongestionMeterTest, IgnoresIdleLinksAndForgetsWithinSeconds) {
  CongestionMeter meter;
  meter.record_queue_delay(0, 0ms, kStartTime);
  for (const LinkId id : {1, 2}) meter.record_queue_delay(id, 400ms, kStartTime + 2s + id * 20ms);
  EXPECT_GT(meter.get_delay(kStartTime + 2100ms), 350ms);
  EXPECT_LT(meter.get_delay(kStartTime + 12s), 15ms);
}

TEST(CongestionMeterTest, RemembersALastingQueueForLongerThanOneStall) {
  for (const Duration duration : {50ms, 5000ms}) {
    CongestionMeter meter;
    for (Duration time{}; time <= duration + 1500ms; time += 25ms) {
      for (const LinkId id : {1, 2}) {
        meter.record_queue_delay(id, time <= duration ? 200ms : 0ms, kStartTime + time);
      }
    }
    const Duration delay = meter.get_delay(kStartTime + duration + 1500ms);
    EXPECT_TRUE(duration < 1s ? delay < 35ms : delay > 100ms) << to_seconds(delay);
  }
}

TEST(PathQueueMeterTest, SeesAnInboundQueueWithoutAcknowledgementsAcrossAWraparound) {
  PathQueueMeter meter;
  for (Duration time{}; time < 70s; time += 100ms) {
    const Duration delay = time < 1s ? 0ms : 700ms;
    EXPECT_EQ(meter.measure_arrival(to_timestamp(MonotonicTime(time)), kStartTime + time + delay),
              delay);
  }
}

TEST(PathQueueMeterTest, RoundTripsCorrectTheDriftOfAClock) {
  PathQueueMeter meter;
  for (Duration time{}; time < 1min; time += 100ms) {
    const Timestamp send_time = to_timestamp(MonotonicTime(time - time / 100));
    EXPECT_LE(meter.measure_arrival(send_time, kStartTime + time), 2ms);
    EXPECT_EQ(meter.measure_round_trip(30ms, kStartTime + time), 0ms);
  }
}

TEST(PathQueueMeterTest, QueueOfMinutesStaysAQueueUntilItIsThePath) {
  PathQueueMeter meter;
  EXPECT_EQ(meter.measure_round_trip(30ms, kStartTime), 0ms);
  EXPECT_EQ(meter.measure_round_trip(330ms, kStartTime + 11min), 300ms);
  EXPECT_EQ(meter.measure_round_trip(330ms, kStartTime + 22min), 0ms);
}

TEST(CongestionMeterTest, RareSamplesShowTheWholeQueue) {
  CongestionMeter meter;
  for (int index = 0; index < 40; ++index) {
    meter.record_queue_delay(index % 4, 400ms, kStartTime + index * 240ms);
  }
  EXPECT_GT(meter.get_delay(kStartTime + 39 * 240ms), 390ms);
}

TEST(CongestionTest, LinkThatBeginsBehindAFullQueueSeesItUnlessItIsLocal) {
  for (const bool is_local : {false, true}) {
    TestPath path({.delay = 215ms});
    path.ends[0].link->set_local(is_local);
    CongestionMeter& meter = path.ends[0].group.congestion;
    for (int count = 0; count < 400; ++count) {
      meter.record_queue_delay(1, 400ms, path.now, 30ms);
      if (count < 10) meter.record_queue_delay(2, 400ms, path.now, 30ms);
      path.send_message(Lane::kStream, "message");
      path.run_for(50ms);
    }
    EXPECT_NEAR(to_seconds(meter.get_delay(path.now)), is_local ? 0 : 0.4, 0.03);
  }
}

TEST(CongestionTest, PeerLearnsTheCongestionOfAProcess) {
  TestPath path;
  for (const LinkId id : {1, 2}) {
    path.ends[1].group.congestion.record_queue_delay(id, 400ms, path.now);
    path.run_for(20ms);
  }
  path.send_message(Lane::kStream, "message");
  path.run_for(400ms);
  const LinkEstimate estimate = path.ends[0].link->get_estimate(path.now);
  EXPECT_EQ(estimate.congestion_delay, 0ms);
  EXPECT_GT(estimate.peer_congestion_delay, 250ms);
}

// Returns the packets of both ends per small request and its reply, which follow every 200 ms.
double count_packets_per_exchange(TestPath& path, Duration congestion_delay = {}) {
  constexpr int kCount = 2000;
  for (int count = -kCount; count < kCount; ++count) {
    if (count == 0) path.ends[0].sent_count = path.ends[1].sent_count = 0;
    for (const std::size_t source : {0, 1}) {
      for (const LinkId id : {1, 2, 3, 4}) {
        if (congestion_delay == Duration::zero()) continue;
        path.ends[source].group.congestion.record_queue_delay(id, congestion_delay, path.now);
      }
      path.send_message(Lane::kStream, "message", 0, source);
      path.run_for(source == 0 ? 20ms : 180ms);
    }
  }
  return static_cast<double>(path.ends[0].sent_count + path.ends[1].sent_count) / kCount;
}

TEST(CongestionTest, DuplicatesAndThenBareAcknowledgementsEndAsCongestionRises) {
  for (const auto& [delay, expected_count] : {std::pair(0ms, 4.0), {60ms, 3.0}, {300ms, 2.0}}) {
    TestPath path({.loss_ratio = 0.01});
    EXPECT_NEAR(count_packets_per_exchange(path, delay), expected_count, 0.2) << delay.count();
  }
}

// The receiver reads its socket only every 400 ms, and the sender has seen loss before.
TEST(CongestionTest, ReceiverThatWaitsForACpuGetsNoRepairsOrProbes) {
  TestPath path({.loss_ratio = 0.01});
  run_live_stream(path, 4s);
  path.run_for(3s);
  auto& [sender, receiver] = path.ends;
  std::vector<std::pair<std::string, MonotonicTime>> socket;
  std::vector<IncomingMessage> messages;
  for (Duration time{}; time < 20s; time += 5ms, path.now += 5ms) {
    if (time == 2s) sender.group.statistics = {};
    if (time % 100ms == 0ms) path.send_message(Lane::kStream, "message");
    std::string packet;
    while (sender.link->write_packet(packet, path.now)) socket.emplace_back(packet, path.now);
    if (time % 400ms != 0ms) continue;
    for (const auto& [bytes, arrival_time] : std::exchange(socket, {})) {
      receiver.group.processing_delay.record_wait(path.now - arrival_time, path.now);
      receiver.link->handle_packet(bytes, arrival_time, messages);
    }
    while (receiver.link->write_packet(packet, path.now)) {
      sender.link->handle_packet(packet, path.now, messages);
    }
  }
  const PacketCounts& counts = sender.group.statistics.sent_packet_counts;
  EXPECT_EQ(counts[static_cast<std::size_t>(PacketCause::kShard)], 180);
  EXPECT_EQ(counts[static_cast<std::size_t>(PacketCause::kRepair)], 0);
  EXPECT_LE(counts[static_cast<std::size_t>(PacketCause::kProbe)], 1);  // Of the path's MTU.
}

TEST(CongestionTest, BurstsOfLossKeepTheAcknowledgementsPrompt) {
  TestPath path({.loss_ratio = 0.02, .burst_duration = 10ms});
  EXPECT_GT(count_packets_per_exchange(path), 4.7);
}

}  // namespace
}  // namespace vmesh::link
