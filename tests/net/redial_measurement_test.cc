// Not a test: prints how long a stream stays silent after an outage. Needs root and nft.
//   build/net_test --gtest_also_run_disabled_tests --gtest_filter='*RedialMeasurement*'

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <algorithm>
#include <cstdlib>
#include <future>
#include <random>
#include <thread>

#include "net/test_peer.h"

namespace vmesh::net {
namespace {

constexpr int kTrialCount = 11;

void run_command(const std::string& command) { ASSERT_EQ(std::system(command.c_str()), 0); }

// A sends a 25 kB frame every 33 ms and a heartbeat every 50 ms, which B echoes. Returns the time
// from the first echo after the outage to the first frame, and the time from the outage's end.
std::pair<Duration, Duration> measure_outage(bool redials, std::string_view hook, Duration outage,
                                             Duration warmup) {
  boost::asio::io_context io_context;
  PeerTransportOptions options = create_peer_options("a", "127.0.0.2");
  options.redials_stalled_streams = redials;
  TestPeer sender(io_context, options);
  TestPeer receiver(io_context, create_peer_options("b", "127.0.0.3"));
  sender.transport.update_peer(receiver.info);

  Throttle frame_throttle;
  Throttle heartbeat_throttle;
  MonotonicTime echo_time;
  MonotonicTime frame_time;
  const auto exchange_traffic = [&] {
    const MonotonicTime now = MonotonicClock::now();
    if (frame_throttle.try_acquire(now, 33ms)) {
      sender.transport.send("b", Lane::kStream, create_numbered_message(1, 25'000));
    }
    if (heartbeat_throttle.try_acquire(now, 50ms)) {
      sender.transport.send("b", Lane::kDatagram, create_numbered_message(0));
    }
    for (const std::uint64_t number : std::exchange(receiver.numbers, {})) {
      if (number == 0) receiver.transport.send("a", Lane::kDatagram, create_numbered_message(0));
      if (number == 1) frame_time = std::min(frame_time, now);
    }
    if (!std::exchange(sender.numbers, {}).empty()) echo_time = std::min(echo_time, now);
    return false;
  };

  run_until(io_context, exchange_traffic, warmup);
  run_command(fmt::format(
      "nft 'add table ip outage; add chain ip outage packets {{ type filter hook {} priority 0; "
      "policy drop; }}'",
      hook));
  run_until(io_context, exchange_traffic, outage);
  echo_time = frame_time = MonotonicTime::max();
  const MonotonicTime end_time = MonotonicClock::now();
  // nft returns many milliseconds after the rule is gone, so traffic continues meanwhile.
  const auto removal = std::async(std::launch::async, run_command, "nft delete table ip outage");
  EXPECT_TRUE(run_until(io_context, [&] {
    exchange_traffic();
    return std::max(echo_time, frame_time) != MonotonicTime::max();
  }));
  return {std::max(frame_time - echo_time, Duration::zero()), frame_time - end_time};
}

// Runs in a new network namespace, which affects only the calling thread and its children.
void print_measurements(bool redials, const char* hook, Duration outage) {
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  run_command("ip link set lo up");
  std::mt19937 random(1);
  std::vector<std::int64_t> after_echo;
  std::vector<std::int64_t> after_end;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const auto delays = measure_outage(redials, hook, outage, 200ms + random() % 100 * 1ms);
    after_echo.push_back(delays.first / 1ms);
    after_end.push_back(delays.second / 1ms);
  }
  std::sort(after_echo.begin(), after_echo.end());
  std::sort(after_end.begin(), after_end.end());
  fmt::print("hook={} outage_ms={} redials={} median/max ms: after_echo={}/{} after_end={}/{}\n",
             hook, outage / 1ms, redials, after_echo[kTrialCount / 2], after_echo.back(),
             after_end[kTrialCount / 2], after_end.back());
}

TEST(RedialMeasurement, DISABLED_PrintsRecoveryDelayWithAndWithoutRedial) {
  std::vector<std::jthread> threads;
  for (const char* hook : {"input", "output"}) {
    for (const Duration outage : {150ms, 500ms, 1000ms}) {
      for (const bool redials : {false, true}) {
        threads.emplace_back(print_measurements, redials, hook, outage);
      }
    }
  }
}

}  // namespace
}  // namespace vmesh::net
