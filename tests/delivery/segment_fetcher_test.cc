#include <gtest/gtest.h>

#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

constexpr const char* kEdge = "c3-n2";

TEST(SegmentFetcherTest, ParallelRequestsForOldSegmentsOverflowNoLinkQueue) {
  constexpr Sequence kSegmentCount = 24;
  constexpr std::size_t kSegmentSize = std::size_t{2} << 20;
  constexpr std::size_t kLinkQueueSize = std::size_t{32} << 20;
  TestNetwork network(4, 3);
  for (Sequence sequence = 0; sequence < kSegmentCount; ++sequence) {
    network.commit_chunk(std::string(kSegmentSize, 'x'));
    network.save_segments();
  }
  ASSERT_EQ(network.get_playlist(kEdge).status, 200);
  std::set<Sequence> requested_sequences;
  std::size_t max_requested_count = 0;
  network.filter = [&](const NodeId& source, SendMessage& send) {
    const pb::DeliveryMessage& message = send.message.delivery();
    if (source == kEdge && message.has_fetch_request()) {
      requested_sequences.insert(message.fetch_request().sequence());
    } else if (send.destination == kEdge && message.has_fetch_reply()) {
      requested_sequences.erase(message.fetch_reply().sequence());
    }
    max_requested_count = std::max(max_requested_count, requested_sequences.size());
    return true;
  };
  std::vector<RequestId> request_ids;
  for (Sequence sequence = 0; sequence < kSegmentCount; ++sequence) {
    request_ids.push_back(network.start_request(kEdge, ViewerRequest::Kind::kSegment, sequence));
  }
  // Uplinks of 100 Mbit/s carry only the first ones within the timeout. Two of those are queued.
  for (Sequence sequence = 0; sequence < 6; ++sequence) {
    EXPECT_EQ(network.wait_for_response(request_ids[sequence]).status, 200) << sequence;
  }
  EXPECT_LT(max_requested_count * kSegmentSize, kLinkQueueSize / 2);
}

// The links answer, but every segment takes longer than an attempt's timeout.
TEST(SegmentFetcherTest, RepeatsFewBytesWhileEverySourceIsSlow) {
  constexpr int kSegmentCount = 30;
  constexpr const char* kRelay = "c3-n0";
  TestNetwork network(4, 1);
  network.measure_delivery({kRelay});
  int fetch_count = 0;
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    if (source == kRelay && send.message.delivery().has_fetch_request()) ++fetch_count;
    return send.lane != Lane::kBulk;
  };
  const std::string payload(std::size_t{4} << 20, 'x');
  for (int index = 0; index < kSegmentCount; ++index) {
    network.commit_chunk(payload);
    network.save_segments();
    network.get_playlist(kRelay);
    network.run_for(1s);
  }
  EXPECT_LT(fetch_count, kSegmentCount / 2);
  network.filter = nullptr;
  EXPECT_LT(network.measure_delivery({kRelay}), 1s);
}

}  // namespace
}  // namespace vmesh::delivery
