#include "host/event_loop.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <numeric>
#include <thread>

namespace vmesh::node {
namespace {

TEST(EventLoopTest, BatchingLosesNoInputAndNoTickAndEndsAtStop) {
  std::vector<int> expected(500);
  std::iota(expected.begin(), expected.end(), 0);
  EventLoop loop(20ms);
  std::vector<int> numbers;
  const std::jthread producer([&] {
    for (const int number : expected) {
      std::this_thread::sleep_for(100us);
      boost::asio::post(loop.get_io_context(), [&, number] {
        numbers.push_back(number);
        if (number == expected.back()) loop.schedule_tick(MonotonicClock::now() + 30ms);
      });
    }
  });
  loop.run([&] { loop.stop(); }, [](Duration) {});
  EXPECT_EQ(numbers, expected);
}

}  // namespace
}  // namespace vmesh::node
