#include <gtest/gtest.h>

#include <algorithm>

#include "delivery/overload/overload_manager.h"
#include "delivery/uplink_settings.h"

namespace vmesh::delivery {
namespace {

constexpr double kUplinkBps = 1e9;

// Viewers fetch in one burst every 2 s, and each withdrawal halves their bitrate. While they fill
// the uplink, a queue remains and more viewers ask to join.
class RenditionWithdrawalTest : public testing::Test {
 protected:
  RenditionWithdrawalTest() {
    pb::ChannelConfig config;
    for (int index = 0; index < 4; ++index) config.add_renditions();
    manager.register_ladder(config);
  }

  // `demand` is the utilization with every rendition offered. Returns how often the state changed.
  int run_load(double demand, Duration duration) {
    int change_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      const std::size_t withdrawn_count = manager.get_status().withdrawn_count;
      const double utilization = demand / (1U << withdrawn_count);
      if (context_.get_time().time_since_epoch() % 2s == Duration::zero()) {
        sample_.viewer_bytes_total +=
            static_cast<std::uint64_t>(std::min(utilization, 1.0) * kUplinkBps * 2 / 8);
      }
      sample_.viewer_queue_delay = utilization > 1 ? 4s : 0s;
      if (utilization > 1) {
        pb::AdmitRequest request;
        request.set_bound(pb::AdmitRequest::BOUND_CAPACITY);
        static_cast<void>(manager.admit_viewer({}, request, true));
      }
      manager.handle_resource_sample(sample_);
      change_count += static_cast<int>(manager.get_status().withdrawn_count != withdrawn_count);
      context_.set_time(context_.get_time() + 250ms);
    }
    return change_count;
  }

 private:
  Context context_{create_uplink_settings(kUplinkBps), 1, MonotonicTime{}};
  ResourceSample sample_;

 protected:
  OverloadManager manager{context_};
};

TEST_F(RenditionWithdrawalTest, ShedsNothingForBurstsBelowSeventyPercent) {
  EXPECT_EQ(run_load(0.69, 60s), 0);
  EXPECT_FALSE(manager.is_refusing_rewind({}));
}

TEST_F(RenditionWithdrawalTest, RarelyProbesUnderSustainedOverload) {
  EXPECT_LE(run_load(1.1, 300s), 11);
  EXPECT_EQ(manager.get_status().withdrawn_count, 1U);
}

TEST_F(RenditionWithdrawalTest, RestoresOneRenditionInADipOfADeepOverload) {
  run_load(12, 30s);
  ASSERT_EQ(manager.get_status().withdrawn_count, 3U);
  for (int step = 0; step < 60 && manager.get_status().withdrawn_count == 3; ++step) {
    run_load(8 * 0.69, 250ms);
  }
  EXPECT_EQ(manager.get_status().withdrawn_count, 2U);
}

TEST_F(RenditionWithdrawalTest, RestoresFullServiceWithinFifteenSeconds) {
  for (const double overload : {1.1, 1.7, 3.0, 6.0, 12.0}) {
    for (const Duration duration : {6s, 10s, 14s, 120s}) {
      SCOPED_TRACE(testing::Message() << overload << " for " << to_seconds(duration) << " s");
      ASSERT_GT(run_load(overload, duration), 0);
      run_load(0.65, 15s);
      EXPECT_EQ(manager.get_status().withdrawn_count, 0U);
      EXPECT_FALSE(manager.is_refusing_rewind({}));
      run_load(0.65, 61s);
    }
  }
}

}  // namespace
}  // namespace vmesh::delivery
