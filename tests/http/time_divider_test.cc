#include "http/time_divider.h"

#include <gtest/gtest.h>

namespace vmesh::http {
namespace {

// Returns the joins' share of the time, if both kinds always have work that runs for these times.
double measure_join_share(Duration join_time, Duration playing_time, double join_share) {
  TimeDivider divider;
  Duration join_time_total{};
  Duration active_time_total{};
  for (int index = 0; index < 1000; ++index) {
    const Duration joining = divider.may_run_joins() ? join_time : 0ms;
    const Duration playing = divider.are_joins_behind() ? 0ms : playing_time;
    divider.record_iteration({joining + playing, playing, join_share, true});
    join_time_total += joining;
    active_time_total += joining + playing;
  }
  return to_seconds(join_time_total) / to_seconds(active_time_total);
}

TEST(TimeDividerTest, KeepsTheSharesWhenAQuotaStopsTheThreadInATimeSlice) {
  for (const Duration join_time : {1ms, 20ms, 40ms}) {
    for (const Duration playing_time : {4ms, 20ms}) {
      SCOPED_TRACE(testing::Message() << join_time.count() << ", " << playing_time.count());
      EXPECT_NEAR(measure_join_share(join_time, playing_time, 0.8), 0.8, 0.02);
      EXPECT_NEAR(measure_join_share(join_time, playing_time, 0.25), 0.25, 0.02);
    }
  }
}

TEST(TimeDividerTest, ChargesJoinsNothingWhileNoViewerWaits) {
  TimeDivider divider;
  divider.record_iteration({.active_time = 1s});
  EXPECT_TRUE(divider.may_run_joins());
}

}  // namespace
}  // namespace vmesh::http
