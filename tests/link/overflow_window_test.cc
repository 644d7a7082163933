#include "link/overflow_window.h"

#include <gtest/gtest.h>

namespace vmesh::link {
namespace {

TEST(OverflowWindowTest, LimitsRepeatedOverflowsButNotOneBurstAndRecovers) {
  OverflowWindow window;
  MonotonicTime now;
  window.discard_interval(now);
  const auto add_interval = [&](std::size_t lost_size) {
    window.record_delivery(100'000);
    window.record_loss(lost_size);
    window.update_size({}, now += 100ms);
  };
  for (const std::size_t lost_size : {500'000, 0, 30'000, 30'000, 500'000}) add_interval(lost_size);
  EXPECT_FALSE(window.get_size().has_value());
  add_interval(500'000);
  EXPECT_NEAR(window.get_size().value_or(0), 50'000, 1);
  for (int index = 0; index < 100; ++index) add_interval(0);
  EXPECT_FALSE(window.get_size().has_value());
}

}  // namespace
}  // namespace vmesh::link
