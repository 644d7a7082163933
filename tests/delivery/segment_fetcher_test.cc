#include "delivery/relay/segment_fetcher.h"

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

// The root of a recovery's archive, whose only holder is lost. No subscription causes an update.
class LostHolderTest : public testing::Test {
 protected:
  LostHolderTest() {
    context_.set_link_source([](const NodeId&) { return LinkEstimate(); });
    upstream_.set_route(
        {.sources = {{.node_id = "a", .role = Source::Role::kFetchOnly, .is_origin = true}}});
  }

  // Returns the segments that were requested meanwhile.
  std::set<Sequence> advance_time(Duration duration) {
    std::set<Sequence> sequences;
    for (const MonotonicTime end = context_.get_time() + duration; context_.get_time() < end;) {
      context_.set_time(context_.get_time() + 10ms);
      context_.get_timers().run_due_timers(context_.get_time());
      while (std::exchange(needs_update_, false)) {
        upstream_.select_sources();
        fetcher_.send_due_requests();
        timer_.replace_schedule();
      }
      for (const Effect& effect : context_.drain_effects([](const pb::Message&) {})) {
        sequences.insert(
            std::get<SendMessage>(effect).message.delivery().fetch_request().sequence());
      }
    }
    return sequences;
  }

  Context context_{{}, 1, MonotonicTime(1h)};
  bool needs_update_ = false;
  UpdateTimer timer_{context_, [this] { needs_update_ = true; }};
  RetryBudget budget_{context_};
  Upstream upstream_{context_, timer_, budget_, 1, kSourceLog + 1};
  SegmentFetcher fetcher_{context_, timer_, budget_, upstream_, kSourceLog};
};

TEST_F(LostHolderTest, UnacknowledgedRequestsSpendNoRetryBudget) {
  fetcher_.start_fetch(Sequence{0}, false);
  ASSERT_TRUE(advance_time(4s).contains(0));
  EXPECT_TRUE(budget_.try_repeat_fetch(std::size_t{16} << 20, false));
}

TEST_F(LostHolderTest, QueuedFetchStartsWhenTheOthersTimeOut) {
  constexpr Sequence kQueuedSequence = 4;
  for (Sequence sequence = 0; sequence < kQueuedSequence; ++sequence) {
    fetcher_.start_fetch(sequence, false);
  }
  advance_time(4s);
  fetcher_.start_fetch(kQueuedSequence, false);
  ASSERT_FALSE(advance_time(900ms).contains(kQueuedSequence));
  EXPECT_TRUE(advance_time(200ms).contains(kQueuedSequence));
}

}  // namespace
}  // namespace vmesh::delivery
