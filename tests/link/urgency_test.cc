#include <gtest/gtest.h>

#include "link/test_path.h"

namespace vmesh::link {
namespace {

// The link has measured 1% loss, but the path loses only what is_dropped selects.
class UrgencyTest : public testing::Test {
 protected:
  UrgencyTest() {
    run_live_stream(path_, 4s);
    path_.options.loss_ratio = 0;
    path_.run_for(5s);
    for (TestPath::End& end : path_.ends) end.sent_count = end.sent_bytes = 0;
  }

  void send_ahead(std::size_t size, std::size_t source = 0) {
    path_.send_message(Lane::kBulk, std::string(size, 'a'), 0, source, Urgency::kAhead);
  }
  void drop_packet(std::size_t ordinal) {
    path_.is_dropped = [ordinal](const Packet&) mutable { return ordinal-- == 0; };
  }
  [[nodiscard]] std::size_t count_deliveries() const { return path_.ends[1].deliveries.size(); }

  TestPath path_{{.loss_ratio = 0.01}};
};

TEST_F(UrgencyTest, ExchangeThatRecursWithEachSegmentCostsOnePacketPerMessage) {
  for (int count = 0; count < 20; ++count) {
    send_ahead(100);
    path_.run_for(20ms);
    send_ahead(100, 1);
    path_.run_for(2s);
  }
  EXPECT_EQ(path_.ends[0].sent_count, 20);
  EXPECT_EQ(path_.ends[1].sent_count, 20);
  path_.run_for(1s);
  EXPECT_EQ(path_.ends[1].link->get_queued_bytes(), 0);
}

TEST_F(UrgencyTest, ChunksSentAheadGetNoParityAndFewAcknowledgements) {
  for (int count = 0; count < 100; ++count) {
    send_ahead(100 * kShardSize);
    path_.run_for(100ms);
  }
  EXPECT_EQ(count_deliveries(), 100);
  EXPECT_EQ(path_.ends[0].sent_count, 100 * 100);
  EXPECT_LT(path_.ends[1].sent_count, 40);
}

TEST_F(UrgencyTest, RepairsAGapAfterOneRoundTrip) {
  drop_packet(3);
  send_ahead(10 * kShardSize);
  path_.run_for(50ms);
  EXPECT_EQ(count_deliveries(), 1);
}

TEST_F(UrgencyTest, RepairsALostMessageThatNothingFollows) {
  drop_packet(0);
  send_ahead(100);
  path_.run_for(2600ms);
  EXPECT_EQ(count_deliveries(), 1);
}

TEST_F(UrgencyTest, AwaitedMessageWaitsForNoRepairOfItsPredecessor) {
  for (const std::size_t shard_count : {1, 10}) {
    for (const Duration interval : {5ms, 1000ms}) {
      path_.ends[1].deliveries.clear();
      drop_packet(shard_count - 1);
      send_ahead(shard_count * kShardSize);
      path_.run_for(interval);
      path_.send_message(Lane::kBulk, "tail");
      path_.run_for(17ms);
      EXPECT_EQ(count_deliveries(), 2) << "shard_count=" << shard_count;
      path_.run_for(3s);
    }
  }
}

TEST_F(UrgencyTest, AwaitedMessageFollowsAnOutageAtOnceBehindALazyOne) {
  path_.is_dropped = [&, end_time = path_.now + 500ms](const Packet&) {
    return path_.now < end_time;
  };
  send_ahead(2'000'000);
  path_.run_for(100ms);
  path_.send_message(Lane::kStream, "record");
  path_.run_for(400ms + 30ms + 30ms + 20ms);
  EXPECT_EQ(count_deliveries(), 1);
}

TEST(MessageClassTest, PushOvertakesAFetchReplyOfItsLog) {
  TestPath path;
  for (const auto& [size, message_class] :
       {std::pair(50'000, MessageClass::kFetch), {100'000, MessageClass::kPush}}) {
    path.ends[0].link->queue_message(
        {.lane = Lane::kBulk, .envelope = std::string(size, 'x'), .message_class = message_class},
        path.now);
  }
  path.run_for(1s);
  ASSERT_EQ(path.ends[1].deliveries.size(), 2);
  EXPECT_EQ(path.ends[1].deliveries[0].bytes.size(), 100'000);
}

}  // namespace
}  // namespace vmesh::link
