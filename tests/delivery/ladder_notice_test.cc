#include <gmock/gmock.h>

#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using testing::Each;
using testing::Pair;

constexpr LogNumber kLowLog = kLogId.number + 1;  // "360p".
constexpr auto kEdge = "c3-n2";
constexpr auto kRelay = "c3-n0";

// An edge watches two renditions whose segments are small.
class LadderNoticeTest : public testing::Test {
 protected:
  using Counts = std::map<std::pair<NodeId, NodeId>, int>;  // By source and destination.

  LadderNoticeTest() {
    network_.save_ladder({kSourceLog, kLowLog});
    for (const char* name : {"source", "360p"}) network_.get_playlist(kEdge, {}, name);
    network_.run_for(200ms);
    network_.filter = [this](const NodeId& source, const SendMessage& send) {
      ++counts_[{source, send.destination}];
      return true;
    };
  }

  // Requires that the edge has segment 1 of `name` without a request of its own.
  void expect_cached(const std::string& name) {
    const TimedResponse response = network_.get_segment(kEdge, 1, name);
    EXPECT_EQ(*response.body, TestNetwork::create_body(1));
    EXPECT_EQ(response.latency, 0ms);
  }

  TestNetwork network_{4, 3, 1, {}, /*inlines_segments=*/true};
  Counts counts_;
};

TEST_F(LadderNoticeTest, SendsOneMessagePerSubscriptionForABatchOfSmallSegments) {
  network_.save_ladder({kSourceLog, kLowLog});
  network_.run_for(100ms);
  EXPECT_EQ((counts_[{kRelay, kEdge}]), 1);
  EXPECT_THAT(counts_, Each(Pair(testing::_, 1)));
  expect_cached("source");
  expect_cached("360p");
}

TEST_F(LadderNoticeTest, MergesOnlyTheRedundantNoticesOfRenditionsThatEndApart) {
  network_.save_ladder({kSourceLog});
  network_.run_for(10ms);
  expect_cached("source");
  network_.save_ladder({kLowLog});
  network_.run_for(10ms);
  expect_cached("360p");
  network_.run_for(100ms);
  EXPECT_EQ((counts_[{kRelay, kEdge}]), 2);
  EXPECT_EQ((counts_[{"c3-n1", kEdge}]), 1);
}

TEST_F(LadderNoticeTest, SendsRedundantNoticeWhileAnotherRenditionIsStalled) {
  network_.save_ladder({kLowLog});
  network_.run_for(100ms);
  EXPECT_EQ((counts_[{"c3-n1", kEdge}]), 1);
  network_.run_for(300ms);
  EXPECT_EQ((counts_[{kEdge, "c3-n1"}]), 0);  // The edge does not take it for lagging.
}

TEST(InlineSegmentTest, DeliversWithoutTimeoutWhenAnyNodeDiesJustBeforeSegment) {
  for (const NodeId& victim_id : TestNetwork(11, 2).get_node_ids()) {
    TestNetwork network(11, 2, 1, {}, /*inlines_segments=*/true);
    std::vector<NodeId> viewer_nodes = network.get_node_ids();
    std::erase(viewer_nodes, victim_id);
    network.measure_delivery(viewer_nodes);
    const Sequence sequence = network.live_edge.next_sequence();
    network.filter = [&](const NodeId& source, const SendMessage& /*send*/) {
      return source != victim_id || network.live_edge.next_sequence() == sequence;
    };
    EXPECT_LT(network.measure_delivery(viewer_nodes), 200ms) << victim_id;
  }
}

TEST(InlineSegmentTest, FetchesASegmentWhoseCopyInTheNoticeIsCorrupt) {
  TestNetwork network(4, 3, 1, {}, /*inlines_segments=*/true);
  network.measure_delivery({kEdge});
  network.filter = [](const NodeId& source, SendMessage& send) {
    if (source != kRelay || !send.message.delivery().has_notice()) return true;
    for (auto& notice : *send.message.mutable_delivery()->mutable_notice()->mutable_renditions()) {
      if (notice.has_segment()) notice.mutable_segment()->set_body("corrupt");
    }
    return true;
  };
  EXPECT_LT(network.measure_delivery({kEdge}), 100ms);
  EXPECT_EQ(network.event_counts["digest_mismatch"], 1);
}

}  // namespace
}  // namespace vmesh::delivery
