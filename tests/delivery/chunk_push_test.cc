#include <gtest/gtest.h>

#include <map>
#include <string>

#include "delivery/relay/chunk_buffer.h"
#include "delivery/serving/responses.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kChunkSize = 20'000;
constexpr const char* kRelay = "c3-n0";
constexpr const char* kEdge = "c3-n2";

pb::ChunkPush create_chunk_push(Sequence sequence, std::uint64_t offset, std::string payload) {
  pb::ChunkPush push;
  push.set_sequence(sequence);
  push.set_offset(offset);
  push.set_payload(std::move(payload));
  return push;
}

pb::Push create_push(Sequence sequence, std::uint64_t payload_offset, std::uint64_t omitted_size) {
  pb::Push push;
  push.set_omitted_size(omitted_size);
  push.mutable_segment()->mutable_info()->set_sequence(sequence);
  push.mutable_segment()->set_payload_offset(payload_offset);
  push.mutable_segment()->set_body("<>");
  return push;
}

TEST(ChunkBufferTest, AppendsOnlyNewBytesThatFollowWithoutGap) {
  ChunkBuffer buffer;
  EXPECT_TRUE(buffer.add_chunks(create_chunk_push(7, 0, "abc")));
  EXPECT_FALSE(buffer.add_chunks(create_chunk_push(7, 0, "ab")));
  EXPECT_FALSE(buffer.add_chunks(create_chunk_push(7, 4, "e")));
  EXPECT_FALSE(buffer.add_chunks(create_chunk_push(7, UINT64_MAX, "e")));
  EXPECT_FALSE(buffer.add_chunks(create_chunk_push(8, 3, "x")));
  EXPECT_TRUE(buffer.add_chunks(create_chunk_push(7, 1, "bcd")));
  EXPECT_EQ(buffer.get_partial_segment().copy_from(0), "abcd");
}

TEST(ChunkBufferTest, RefusesBytesBeyondItsLimit) {
  ChunkBuffer buffer;
  EXPECT_TRUE(buffer.add_chunks(create_chunk_push(7, 0, std::string(ChunkBuffer::kMaxSize, 'a'))));
  EXPECT_FALSE(buffer.add_chunks(create_chunk_push(7, ChunkBuffer::kMaxSize, "b")));
}

TEST(ChunkBufferTest, RestoresBodyOnlyFromBytesThatItHolds) {
  ChunkBuffer buffer;
  buffer.add_chunks(create_chunk_push(7, 0, "abc"));
  for (pb::Push push : {create_push(8, 1, 2), create_push(7, 3, 2), create_push(7, 1, 4)}) {
    EXPECT_FALSE(restore_body(push, buffer.get_partial_segment()));
  }
  buffer.release_through(6);
  pb::Push push = create_push(7, 1, 2);
  ASSERT_TRUE(restore_body(push, buffer.get_partial_segment()));
  EXPECT_EQ(push.segment().body(), "<ab>");
  buffer.release_through(7);
  EXPECT_EQ(buffer.get_partial_segment().get_size(), 0U);
}

// An edge in a cabinet without a replica watches, so each byte takes two hops.
class ChunkPushTest : public testing::Test {
 protected:
  ChunkPushTest() {
    network_.measure_delivery({kEdge});
    network_.filter = [this](const NodeId& source, SendMessage& send) {
      if (filter_ && !filter_(source, send)) return false;
      const pb::DeliveryMessage& body = send.message.delivery();
      chunk_bytes_[send.destination] += body.chunk_push().payload().size();
      segment_bytes_[send.destination] +=
          body.push().segment().body().size() + body.fetch_reply().segment().body().size();
      return true;
    };
  }

  // The first chunk of a segment is committed `delay` from now, by default in the segment's tail.
  void commit_chunks(int count, std::size_t size = kChunkSize, Duration delay = 1600ms) {
    if (payload_.empty()) network_.run_for(delay);
    for (int index = 0; index < count; ++index) {
      const std::string payload(size, static_cast<char>('a' + payload_.size() % 23));
      payload_ += payload;
      network_.commit_chunk(payload);
      network_.run_for(200ms);
    }
  }

  // Saves the segment, and expects that the edge serves it within `timeout`.
  void expect_delivery(Duration timeout) {
    const Sequence sequence = network_.live_edge.next_sequence();
    const RequestId reload =
        network_.start_request(kEdge, ViewerRequest::Kind::kPlaylist, sequence);
    network_.run_for(20ms);  // The reload's read barrier completes.
    const MonotonicTime save_time = network_.get_time();
    network_.save_segments();
    network_.wait_for_response(reload);
    const TimedResponse response = network_.get_segment(kEdge, sequence);
    ASSERT_EQ(response.status, kStatusOk);
    const std::string body = TestNetwork::create_body(sequence, std::exchange(payload_, {}));
    EXPECT_TRUE(*response.body == body);
    EXPECT_LT(network_.get_time() - save_time, timeout);
  }

  TestNetwork network_{4, 3};
  TestNetwork::Filter filter_;
  std::map<NodeId, std::size_t> chunk_bytes_;
  std::map<NodeId, std::size_t> segment_bytes_;
  std::string payload_;
};

TEST_F(ChunkPushTest, SendsEachByteOnceAndAheadOfItsSegment) {
  for (int index = 0; index < 2; ++index) {
    commit_chunks(5);
    expect_delivery(10ms);
  }
  for (const char* node_id : {kRelay, kEdge}) {
    EXPECT_EQ(chunk_bytes_[node_id], 10 * kChunkSize);
    EXPECT_EQ(segment_bytes_[node_id], 2 * TestNetwork::create_body(1).size());
  }
}

TEST_F(ChunkPushTest, PushesLowBitrateTwicePerSegment) {
  network_.received_segment_counts.clear();
  commit_chunks(9, kChunkSize, 0s);
  expect_delivery(10ms);
  EXPECT_EQ(network_.received_segment_counts[kEdge], 2);
  EXPECT_EQ(chunk_bytes_[kEdge], 9 * kChunkSize);
}

TEST_F(ChunkPushTest, SendsHighBitrateAheadThroughoutTheSegment) {
  commit_chunks(4, 10 * kChunkSize, 0s);
  EXPECT_EQ(chunk_bytes_[kEdge], 40 * kChunkSize);
}

TEST_F(ChunkPushTest, NeitherListsNorServesSegmentInProgress) {
  commit_chunks(5);
  const Sequence sequence = network_.live_edge.next_sequence();
  EXPECT_EQ(network_.get_playlist(kEdge).next_sequence, sequence);
  EXPECT_EQ(network_.get_segment(kEdge, sequence).status, kStatusNotFound);
}

TEST_F(ChunkPushTest, SendsSmallSegmentInOneMessage) {
  commit_chunks(9, 1000);
  expect_delivery(10ms);
  EXPECT_EQ(chunk_bytes_[kRelay] + chunk_bytes_[kEdge], 0U);
}

TEST_F(ChunkPushTest, SendsEarlierChunksToSubscriberThatArrivesWithinSegment) {
  commit_chunks(3);
  network_.get_playlist("c3-n1");
  commit_chunks(1);
  expect_delivery(10ms);
  EXPECT_EQ(chunk_bytes_["c3-n1"], 4 * kChunkSize);
}

TEST_F(ChunkPushTest, FetchesWholeSegmentAtOnceAfterLostChunk) {
  filter_ = [](const NodeId& /*source*/, const SendMessage& send) {
    return send.message.delivery().chunk_push().offset() != kChunkSize;
  };
  commit_chunks(5);
  expect_delivery(25ms);
  EXPECT_EQ(network_.event_counts["digest_mismatch"], 0);
}

TEST_F(ChunkPushTest, RejectsSegmentWithCorruptChunkAndFetchesItAgain) {
  filter_ = [](const NodeId& /*source*/, SendMessage& send) {
    if (send.message.delivery().has_chunk_push()) {
      send.message.mutable_delivery()->mutable_chunk_push()->mutable_payload()->back() = '!';
    }
    return true;
  };
  commit_chunks(5);
  expect_delivery(100ms);
  EXPECT_GT(network_.event_counts["digest_mismatch"], 0);
}

TEST_F(ChunkPushTest, ContinuesSegmentFromAnotherSourceWhenFirstDies) {
  filter_ = [this](const NodeId& source, const SendMessage& send) {
    if (send.destination == kRelay && send.message.delivery().has_chunk_push() &&
        network_.dead_nodes.empty()) {
      network_.dead_nodes.insert(source);
    }
    return true;
  };
  commit_chunks(15);
  expect_delivery(10ms);
  EXPECT_EQ(chunk_bytes_[kEdge], 15 * kChunkSize);
  EXPECT_EQ(segment_bytes_[kRelay], TestNetwork::create_body(1).size());
}

}  // namespace
}  // namespace vmesh::delivery
