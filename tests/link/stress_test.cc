// Under stress, a process must send fewer packets than on a healthy network.

#include <gtest/gtest.h>

#include <deque>

#include "link/test_path.h"

namespace vmesh::link {
namespace {

// Returns the packets of both ends per small request and its reply.
double count_packets_per_exchange(TestPath& path, const std::function<void()>& on_exchange) {
  constexpr int kCount = 2000;
  for (int count = -kCount; count < kCount; ++count) {
    if (count == 0) path.ends[0].sent_count = path.ends[1].sent_count = 0;
    on_exchange();
    for (const std::size_t source : {0, 1}) {
      path.send_message(Lane::kStream, "message", 0, source);
      path.run_for(20ms);
    }
  }
  return static_cast<double>(path.ends[0].sent_count + path.ends[1].sent_count) / kCount;
}

TEST(StressTest, HeavyLossAndABusyPeerEachLowerThePacketRate) {
  TestPath healthy_path({.loss_ratio = 0.01});
  const double healthy_count = count_packets_per_exchange(healthy_path, [] {});

  TestPath lossy_path({.loss_ratio = 0.2});
  EXPECT_LT(count_packets_per_exchange(lossy_path, [] {}), 0.9 * healthy_count);

  TestPath path({.loss_ratio = 0.01});
  EXPECT_LT(count_packets_per_exchange(
                path, [&] { path.ends[1].group.processing_delay.record_wait(500ms, path.now); }),
            0.6 * healthy_count);
}

TEST(StressTest, ManyStalledLinksShareOneRateOfProbes) {
  LinkGroup group;
  std::deque<Link> links;
  const MonotonicTime start_time{1h};
  for (LinkId id = 0; id < 300; ++id) {
    links.emplace_back(id, group).queue_message({.envelope = "message"}, start_time);
  }
  std::vector<int> probe_counts(links.size());
  for (Duration time{}; time < 2500ms; time += 1ms) {
    for (std::size_t index = 0; index < links.size(); ++index) {
      for (std::string packet; links[index].write_packet(packet, start_time + time);) {
        if (time >= 500ms) ++probe_counts[index];
      }
    }
  }
  EXPECT_GE(std::ranges::min(probe_counts), 5);
  EXPECT_LE(std::ranges::max(probe_counts), 8);
}

}  // namespace
}  // namespace vmesh::link
