#include "http/egress_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>

namespace vmesh::http {
namespace {

constexpr std::uint64_t kUplinkBps = 80'000'000;
constexpr std::size_t kBytesPerSecond = kUplinkBps / 8;
constexpr std::size_t kSegmentSize = 100'000;
constexpr int kHotSegment = 0;
constexpr int kColdSegment = 0;

// One worker, whose sockets accept every write.
class TestWorker {
 public:
  explicit TestWorker(UplinkPacer& pacer) : scheduler(pacer) {}

  void start_response(WaiterId waiter_id, const int& segment, MonotonicTime now,
                      bool is_urgent = false, int priority_rank = 0) {
    unsent_sizes[waiter_id] = kSegmentSize;
    progress_times_[waiter_id] = now;
    scheduler.add_waiter(waiter_id, {&segment, is_urgent, 0, priority_rank}, now);
    send_grants(now);
  }

  void send_grants(MonotonicTime now) {
    while (const auto grant = scheduler.take_grant(now)) {
      send_bytes(grant->waiter_id, grant->size, now);
    }
  }

  EgressScheduler scheduler;
  std::map<WaiterId, std::size_t> unsent_sizes;
  std::size_t sent_size = 0;
  Duration longest_pause{};

 private:
  void send_bytes(WaiterId waiter_id, std::size_t size, MonotonicTime now) {
    std::size_t& unsent_size = unsent_sizes.at(waiter_id);
    size = std::min(size, unsent_size);
    unsent_size -= size;
    sent_size += size;
    scheduler.charge_write(size, now);
    longest_pause = std::max(longest_pause, now - std::exchange(progress_times_[waiter_id], now));
    if (unsent_size > 0) return;
    unsent_sizes.erase(waiter_id);
    scheduler.remove_waiter(waiter_id);
  }

  std::map<WaiterId, MonotonicTime> progress_times_;
};

class EgressSchedulerTest : public testing::Test {
 protected:
  void start_hot_responses(TestWorker& target, WaiterId count) const {
    for (WaiterId id = 0; id < count; ++id) target.start_response(id, kHotSegment, now);
  }

  // `peer_share` is the part of the uplink's rate that the node offers to peers.
  void run_for(Duration duration, double peer_share = 0) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1ms) {
      pacer.charge_peer_bytes(static_cast<std::size_t>(peer_share * kBytesPerSecond / 1000), now);
      worker.send_grants(now);
      other_worker.send_grants(now);
    }
  }

  static double get_share(const TestWorker& source, Duration duration) {
    return static_cast<double>(source.sent_size) / kBytesPerSecond / to_seconds(duration);
  }

  UplinkPacer pacer{kUplinkBps};
  TestWorker worker{pacer};
  TestWorker other_worker{pacer};
  MonotonicTime now;
};

TEST_F(EgressSchedulerTest, DelaysNothingOnAnUnlimitedUplink) {
  UplinkPacer unlimited_pacer(0);
  TestWorker unlimited_worker(unlimited_pacer);
  start_hot_responses(unlimited_worker, 10'000);
  EXPECT_TRUE(unlimited_worker.unsent_sizes.empty());
}

TEST_F(EgressSchedulerTest, GivesAHigherPriorityMostOfTheRateAndStarvesNoLowerOne) {
  constexpr WaiterId kCount = 200;
  const int high_segment = 0;
  for (WaiterId id = 0; id < 2 * kCount; ++id) {
    worker.start_response(id, id < kCount ? kHotSegment : high_segment, now, false,
                          id < kCount ? 0 : 2);
  }
  run_for(1s);
  const auto low_count =
      std::distance(worker.unsent_sizes.begin(), worker.unsent_sizes.lower_bound(kCount));
  EXPECT_LT(std::ssize(worker.unsent_sizes) - low_count, kCount - 75);
  EXPECT_LT(low_count, kCount - 8);
}

TEST_F(EgressSchedulerTest, KeepsNoCreditFromAHigherRate) {
  pacer.set_rate(10e9);
  start_hot_responses(worker, 1);
  pacer.set_rate(kUplinkBps);
  worker.sent_size = 0;
  start_hot_responses(worker, 100);
  run_for(200ms);
  EXPECT_LT(get_share(worker, 200ms), 1.2);
}

TEST_F(EgressSchedulerTest, DelaysNothingForEvenlySpacedRequestsAtHalfTheRate) {
  for (WaiterId id = 0; id < 500; ++id) {
    worker.start_response(id, kHotSegment, now);
    ASSERT_TRUE(worker.unsent_sizes.empty()) << id;
    run_for(20ms);
  }
}

TEST_F(EgressSchedulerTest, SendsABacklogJustBelowTheUplinkRate) {
  start_hot_responses(worker, 500);
  run_for(4s);
  EXPECT_NEAR(get_share(worker, 4s), 0.92, 0.03);
  EXPECT_EQ(worker.scheduler.get_queue_delay(now), 4s);
  run_for(2s);
  EXPECT_EQ(worker.sent_size, 500 * kSegmentSize);
  EXPECT_EQ(worker.scheduler.get_queue_delay(now), 0s);
  EXPECT_EQ(worker.scheduler.get_next_grant_time(), MonotonicTime::max());
}

TEST_F(EgressSchedulerTest, FinishesTheViewersOfOneSegmentInOrderOfArrival) {
  start_hot_responses(worker, 200);
  run_for(1s);
  EXPECT_GE(worker.unsent_sizes.begin()->first, 90U);
}

TEST_F(EgressSchedulerTest, SendsAnotherSegmentAheadOfAHotOne) {
  start_hot_responses(worker, 500);
  worker.start_response(500, kColdSegment, now);
  run_for(30ms);
  EXPECT_FALSE(worker.unsent_sizes.contains(500));
}

TEST_F(EgressSchedulerTest, GivesUrgentViewersOfTheSameSegmentHalfOfTheRate) {
  start_hot_responses(worker, 500);
  for (WaiterId id = 500; id < 1000; ++id) worker.start_response(id, kHotSegment, now, true);
  run_for(1s);
  for (const WaiterId id : {40, 540}) EXPECT_FALSE(worker.unsent_sizes.contains(id)) << id;
  for (const WaiterId id : {55, 555}) EXPECT_TRUE(worker.unsent_sizes.contains(id)) << id;
}

TEST_F(EgressSchedulerTest, GivesAnOverdueSegmentHalfOfTheRateAgainstManyOthers) {
  start_hot_responses(worker, 260);
  run_for(2s);
  ASSERT_GT(worker.unsent_sizes.size(), 60U);
  const std::array<int, 500> other_segments{};
  WaiterId id = 1000;
  for (const int& segment : other_segments) worker.start_response(id++, segment, now);
  run_for(2s);
  EXPECT_GE(worker.unsent_sizes.begin()->first, 1000U);
}

TEST_F(EgressSchedulerTest, GivesEveryWaiterProgressWithinTheInterval) {
  start_hot_responses(worker, 500);
  run_for(6s);
  EXPECT_EQ(worker.longest_pause, EgressScheduler::kProgressInterval);
}

TEST_F(EgressSchedulerTest, GivesProgressInLargeWritesWhileTheWorkerIsTheLimit) {
  UplinkPacer unlimited_pacer(0);
  EgressScheduler scheduler(unlimited_pacer);
  constexpr WaiterId kWaiterCount = 100;
  for (WaiterId id = 0; id < kWaiterCount; ++id) scheduler.add_waiter(id, {&kHotSegment}, now);
  std::map<WaiterId, std::size_t> granted_sizes;
  for (const MonotonicTime end_time = now + 950ms; now < end_time; now += 1ms) {
    const auto grant = scheduler.take_grant(now).value_or(EgressScheduler::Grant{});
    ASSERT_GE(grant.size, EgressScheduler::kBusyProgressSize);
    granted_sizes[grant.waiter_id] = grant.size;
  }
  EXPECT_EQ(granted_sizes.size(), kWaiterCount);
}

TEST_F(EgressSchedulerTest, FinishesSmallSegmentsFirstOnRequestButStarvesNoOther) {
  UplinkPacer unlimited_pacer(0);
  EgressScheduler scheduler(unlimited_pacer);
  scheduler.set_prefers_small_segments(true);
  const std::array<int, 2> segments{};
  for (WaiterId id = 0; id < 100; ++id) {
    scheduler.add_waiter(id, {.body = &segments.front(), .body_size = 8 * kSegmentSize}, now);
    scheduler.add_waiter(100 + id, {.body = &segments.back(), .body_size = kSegmentSize}, now);
  }
  int large_count = 0;
  for (int turn = 0; turn < 80; ++turn) {
    const WaiterId id = scheduler.take_grant(now).value_or(EgressScheduler::Grant{}).waiter_id;
    large_count += static_cast<int>(id < 100);
    scheduler.remove_waiter(id);
  }
  EXPECT_EQ(large_count, 10);
}

TEST_F(EgressSchedulerTest, SharesTheRateBetweenWorkers) {
  start_hot_responses(worker, 500);
  start_hot_responses(other_worker, 500);
  run_for(4s);
  EXPECT_NEAR(get_share(worker, 4s), 0.46, 0.03);
  EXPECT_NEAR(get_share(other_worker, 4s), 0.46, 0.03);
}

TEST_F(EgressSchedulerTest, LeavesRoomForPeerTraffic) {
  start_hot_responses(worker, 500);
  run_for(4s, 0.4);
  EXPECT_NEAR(get_share(worker, 4s), 0.53, 0.03);
}

TEST_F(EgressSchedulerTest, KeepsAQuarterForViewersWhenPeersOfferMoreThanTheUplink) {
  start_hot_responses(worker, 500);
  run_for(4s, 3);
  EXPECT_NEAR(get_share(worker, 4s), 0.23, 0.04);
}

TEST_F(EgressSchedulerTest, GrantsNothingToARemovedWaiter) {
  start_hot_responses(worker, 20);
  for (WaiterId id = 0; id < 20; ++id) worker.scheduler.remove_waiter(id);
  EXPECT_FALSE(worker.scheduler.take_grant(now + 1s));
}

}  // namespace
}  // namespace vmesh::http
