#include "delivery/load_shedder.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "delivery/rate_meter.h"

namespace vmesh::delivery {
namespace {

// Viewers fetch in one burst every 2 s, and each withdrawal halves their bitrate.
class LoadShedderTest : public testing::Test {
 protected:
  // `demand` is the utilization with every rendition offered. Returns how often the state changed.
  int run_load(double demand, Duration duration) {
    int change_count = 0;
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 250ms) {
      const std::size_t withdrawn_count = shedder.get_withdrawn_count();
      if (now.time_since_epoch() % 2s == Duration::zero()) {
        busy_seconds += 2 * std::min(demand / (1U << withdrawn_count), 1.0);
      }
      meter.add_sample(now, busy_seconds);
      shedder.update(now, meter.get_rate(), 3);
      change_count += static_cast<int>(shedder.get_withdrawn_count() != withdrawn_count);
    }
    return change_count;
  }

  RateMeter meter;
  LoadShedder shedder;
  MonotonicTime now;
  double busy_seconds = 0;
};

TEST_F(LoadShedderTest, ShedsNothingForBurstsBelowSeventyPercent) {
  EXPECT_EQ(run_load(0.69, 60s), 0);
  EXPECT_FALSE(shedder.is_refusing_rewind());
}

TEST_F(LoadShedderTest, RarelyProbesUnderSustainedOverload) {
  const int change_count = run_load(1.1, 300s);
  RecordProperty("change_count", change_count);
  EXPECT_LE(change_count, 11);
  EXPECT_EQ(shedder.get_withdrawn_count(), 1U);
}

TEST_F(LoadShedderTest, RestoresOneRenditionInADipOfADeepOverload) {
  run_load(12, 30s);
  ASSERT_EQ(shedder.get_withdrawn_count(), 3U);
  shedder.update(now, 0.69, 3);
  EXPECT_EQ(shedder.get_withdrawn_count(), 2U);
}

TEST_F(LoadShedderTest, RestoresFullServiceWithinFifteenSeconds) {
  for (const double overload : {1.1, 1.7, 3.0, 6.0, 12.0}) {
    for (const Duration duration : {6s, 10s, 14s, 120s}) {
      SCOPED_TRACE(testing::Message() << overload << " for " << to_seconds(duration) << " s");
      ASSERT_GT(run_load(overload, duration), 0);
      run_load(0.65, 15s);
      EXPECT_EQ(shedder.get_withdrawn_count(), 0U);
      EXPECT_FALSE(shedder.is_refusing_rewind());
      run_load(0.65, 61s);
    }
  }
}

}  // namespace
}  // namespace vmesh::delivery
