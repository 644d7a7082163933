// Not a test: prints what 70 peers that connect at once cost one transport.
//   build/net_test --gtest_also_run_disabled_tests --gtest_filter='*HandshakeMeasurement*'

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <ctime>
#include <deque>

#include "net/test_peer.h"

namespace vmesh::net {
namespace {

constexpr std::size_t kPeerCount = 70;

double get_cpu_milliseconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

TEST(HandshakeMeasurement, DISABLED_PrintsCpuTimeAndMemoryPerConnectionEnd) {
  boost::asio::io_context io_context;
  TestPeer receiver(io_context, create_peer_options("b", "127.0.0.1"));
  std::deque<TestPeer> senders;
  for (std::size_t index = 0; index < kPeerCount; ++index) {
    senders.emplace_back(io_context, create_peer_options(std::to_string(index), "127.0.0.1"));
    senders.back().transport.update_peer(receiver.info);
  }
  const std::size_t start_heap_size = ::mallinfo2().uordblks;
  const double start_process_ms = get_cpu_milliseconds(CLOCK_PROCESS_CPUTIME_ID);
  const double start_thread_ms = get_cpu_milliseconds(CLOCK_THREAD_CPUTIME_ID);
  for (TestPeer& sender : senders) {
    sender.transport.send("b", Lane::kStream, create_numbered_message(1));
  }
  ASSERT_TRUE(run_until(io_context, [&] { return receiver.numbers.size() == kPeerCount; }));
  io_context.poll();
  constexpr double kEndCount = 2 * kPeerCount;
  fmt::print("per connection end: cpu_ms={:.2f} core_thread_cpu_ms={:.2f} heap_kib={:.1f}\n",
             (get_cpu_milliseconds(CLOCK_PROCESS_CPUTIME_ID) - start_process_ms) / kEndCount,
             (get_cpu_milliseconds(CLOCK_THREAD_CPUTIME_ID) - start_thread_ms) / kEndCount,
             static_cast<double>(::mallinfo2().uordblks - start_heap_size) / 1024 / kEndCount);
}

}  // namespace
}  // namespace vmesh::net
