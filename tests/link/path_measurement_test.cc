// Not a test: prints what one link achieves on various paths, in virtual time.
//   build/link_test --gtest_also_run_disabled_tests --gtest_filter='*PathMeasurement*'

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "link/test_path.h"

namespace vmesh::link {
namespace {

double get_milliseconds(const std::vector<Duration>& sorted, double percent) {
  return to_seconds(get_percentile(sorted, percent)) * 1000;
}

double get_overflow_percent(const TestPath& path) {
  return 100.0 * static_cast<double>(path.ends[0].overflow_count) /
         static_cast<double>(path.ends[0].sent_count);
}

TEST(PathMeasurement, DISABLED_PrintsDelayOverheadAndThroughput) {
  const std::vector<std::pair<const char*, PathOptions>> paths = {
      {"clean", {.jitter = 5ms}},
      {"1%", {.jitter = 5ms, .loss_ratio = 0.01}},
      {"3%", {.jitter = 5ms, .loss_ratio = 0.03}},
      {"10%", {.jitter = 5ms, .loss_ratio = 0.1}},
      {"1% in bursts", {.jitter = 5ms, .loss_ratio = 0.01, .burst_duration = 10ms}},
      {"3% in bursts", {.jitter = 5ms, .loss_ratio = 0.03, .burst_duration = 10ms}},
      {"1%, reordering", {.jitter = 10ms, .reorders = true, .loss_ratio = 0.01}},
      {"60 Mbit/s, 1%", {.loss_ratio = 0.01, .rate = 60 * kMegabit}},
      {"10 Mbit/s", {.rate = 10 * kMegabit}},
      {"10 Mbit/s, 1%", {.loss_ratio = 0.01, .rate = 10 * kMegabit}},
      {"10 Mbit/s, 1 s queue", {.rate = 10 * kMegabit, .max_queue_delay = 1s}},
      {"3 Mbit/s", {.rate = 3 * kMegabit}},
      {"5 Mbit/s", {.rate = 5 * kMegabit}},
      {"5 Mbit/s, 1 s queue", {.rate = 5 * kMegabit, .max_queue_delay = 1s}},
      {"20 Mbit/s policer", {.rate = 20 * kMegabit, .max_queue_delay = 10ms, .polices = true}},
      {"60 Mbit/s, 50 in use", {.rate = 60 * kMegabit, .cross_rate = 50 * kMegabit}},
      {"60 Mbit/s, 56 in use", {.rate = 60 * kMegabit, .cross_rate = 56 * kMegabit}}};
  fmt::print(
      "| Path | Rate, p1 Mbit/s | Frames, p50/p99/p99.9 ms | Delivered, % | Heartbeats, p99 ms | "
      "Overhead, % | "
      "Overflow, % | 600 KB after idling, ms | Bulk, Mbit/s | Overflow, % |\n");
  for (const auto& [name, options] : paths) {
    TestPath path(options);
    run_live_stream(path, 4s);
    const LiveResult live = run_live_stream(path, 300s);
    const double overflow_percent = get_overflow_percent(path);
    path.run_for(20s);
    const MonotonicTime start_time = path.now;
    path.send_message(Lane::kStream, std::string(600'000, 'x'));
    path.run_for(3s);
    const Duration burst_delay = path.ends[1].deliveries.back().time - start_time;
    TestPath bulk_path(options);
    run_bulk_transfer(bulk_path, 2s);
    bulk_path.ends[0].overflow_count = bulk_path.ends[0].sent_count = 0;
    const double rate = run_bulk_transfer(bulk_path, 10s);
    fmt::print(
        "| {} | {:.0f} | {:.0f}/{:.0f}/{:.0f} | {} | {:.0f} | {:.0f} | {:.1f} | {} | {:.1f} | "
        "{:.1f} |\n",
        name, live.send_rates[live.send_rates.size() / 100] / kMegabit,
        get_milliseconds(live.frame_delays, 50), get_milliseconds(live.frame_delays, 99),
        get_milliseconds(live.frame_delays, 99.9),
        100 * live.frame_delays.size() / live.frame_count,
        get_milliseconds(live.heartbeat_delays, 99), 100 * live.overhead_ratio, overflow_percent,
        burst_delay / 1ms, rate / kMegabit, get_overflow_percent(bulk_path));
  }
}

}  // namespace
}  // namespace vmesh::link
