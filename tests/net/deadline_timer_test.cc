#include "system/deadline_timer.h"

#include <gtest/gtest.h>

namespace vmesh {
namespace {

TEST(DeadlineTimerTest, WakesItsThreadOnlyAtTheLatestSetting) {
  boost::asio::io_context io_context;
  std::vector<MonotonicTime> expiry_times;
  DeadlineTimer timer(io_context, [&] { expiry_times.push_back(MonotonicClock::now()); });
  timer.set_deadline(MonotonicClock::now() + 1h);
  const MonotonicTime deadline = MonotonicClock::now() + 20ms;
  timer.set_deadline(deadline);
  io_context.run_one_for(60s);
  ASSERT_EQ(expiry_times.size(), 1);
  EXPECT_GE(expiry_times[0], deadline);

  for (const MonotonicTime later_deadline : {deadline + 1h, MonotonicTime::max()}) {
    timer.set_deadline(MonotonicClock::now() + 5ms);
    timer.set_deadline(later_deadline);
    EXPECT_EQ(io_context.run_for(20ms), 0);
  }

  timer.set_deadline(kDistantPast);
  io_context.run_one_for(60s);
  EXPECT_EQ(expiry_times.size(), 2);
}

}  // namespace
}  // namespace vmesh
