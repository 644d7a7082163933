#include "delivery/relay/segment_sender.h"

#include <gmock/gmock.h>

#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kLargeSize = 1'000'000;  // 123 ms at the sender's share of the uplink.

Settings create_settings() {
  Settings settings;
  settings.self.set_id("relay");
  settings.self.set_uplink_bps(TestNetwork::kUplinkBps);
  return settings;
}

SegmentPointer create_segment(Sequence sequence, std::size_t size) {
  auto segment = std::make_shared<pb::Segment>();
  segment->mutable_info()->set_sequence(sequence);
  segment->mutable_body()->resize(size);
  return segment;
}

class SegmentSenderTest : public testing::Test {
 protected:
  void send_segment(const NodeId& destination, Sequence sequence, std::size_t size) {
    pb::FetchRequest request;
    request.set_sequence(sequence);
    sender_.send_fetch_reply(destination, kLogId, request, create_segment(sequence, size), false);
  }

  // Runs the timers for `duration`. Returns the sequences that were sent, in order.
  std::vector<Sequence> run_for(Duration duration) {
    const MonotonicTime end_time = context_.get_time() + duration;
    while (context_.get_wakeup_time() <= end_time) {
      context_.set_time(context_.get_wakeup_time());
      context_.get_timers().run_due_timers(context_.get_time());
    }
    context_.set_time(end_time);
    std::vector<Sequence> sequences;
    for (const Effect& effect : context_.take_effects()) {
      const pb::Message& message = std::get<SendMessage>(effect).message;
      const pb::DeliveryMessage& body = message.delivery();
      sequences.emplace_back(
          (body.has_push() ? body.push().segment() : body.fetch_reply().segment())
              .info()
              .sequence());
    }
    return sequences;
  }

  Context context_{create_settings(), 1, {}};
  SegmentSender sender_{context_};
};

TEST_F(SegmentSenderTest, LeavesThirdOfUplinkFree) {
  for (Sequence sequence = 0; sequence < 20; ++sequence) send_segment("edge", sequence, kLargeSize);
  EXPECT_EQ(run_for(0s).size(), 1U);
  EXPECT_EQ(run_for(1s).size(), 8U);
  EXPECT_EQ(run_for(2s).size(), 11U);
}

TEST_F(SegmentSenderTest, SendsShortSegmentBeforeWaitingLongOnes) {
  for (Sequence sequence = 1; sequence <= 3; ++sequence) send_segment("edge", sequence, kLargeSize);
  send_segment("edge", 4, kLargeSize / 8);
  EXPECT_THAT(run_for(1s), testing::ElementsAre(1, 4, 2, 3));
}

TEST_F(SegmentSenderTest, SendsPushBeforeWaitingFetchReplies) {
  for (Sequence sequence = 1; sequence <= 3; ++sequence) send_segment("edge", sequence, kLargeSize);
  sender_.send_push("edge", kLogId, 1, {}, create_segment(4, kLargeSize));
  EXPECT_THAT(run_for(1s), testing::ElementsAre(1, 4, 2, 3));
}

TEST_F(SegmentSenderTest, RefusesChunksWhileUplinkIsBusyAndChargesThem) {
  const std::string payload(kLargeSize, 'x');
  EXPECT_TRUE(sender_.try_send_chunks("edge", kLogId, 1, {1, {payload}}, 0));
  EXPECT_FALSE(sender_.try_send_chunks("other", kLogId, 2, {1, {payload}}, 0));
  run_for(100ms);
  EXPECT_TRUE(sender_.try_send_chunks("other", kLogId, 2, {1, {payload}}, 0));
}

TEST_F(SegmentSenderTest, YieldsToReplicationTraffic) {
  // 30% of the uplink for 10 s.
  for (std::uint64_t index = 1; index <= 40; ++index) {
    run_for(250ms);
    sender_.handle_resource_sample({.peer_bytes_total = index * 937'500});
  }
  for (Sequence sequence = 0; sequence < 20; ++sequence) send_segment("edge", sequence, kLargeSize);
  EXPECT_EQ(run_for(1100ms).size(), 5U);
}

TEST_F(SegmentSenderTest, QueuesRepeatedRequestOncePerDestination) {
  send_segment("edge", 1, kLargeSize);
  for (const char* destination : {"edge", "edge", "other"})
    send_segment(destination, 2, kLargeSize);
  EXPECT_THAT(run_for(1s), testing::ElementsAre(1, 2, 2));
}

TEST_F(SegmentSenderTest, DropsSegmentsThatWaitedLongerThanFetchTimeout) {
  for (Sequence sequence = 0; sequence < 60; ++sequence) send_segment("edge", sequence, kLargeSize);
  EXPECT_EQ(run_for(20s).size(), 41U);
}

TEST_F(SegmentSenderTest, DoesNotPaceSegmentsToOwnNode) {
  for (Sequence sequence = 0; sequence < 5; ++sequence) send_segment("relay", sequence, kLargeSize);
  EXPECT_EQ(run_for(0s).size(), 5U);
}

}  // namespace
}  // namespace vmesh::delivery
