#include <gmock/gmock.h>

#include "delivery/serving/responses.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using Kind = ViewerRequest::Kind;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kRelay = "c3-n0";
constexpr const char* kEdge = "c3-n2";
constexpr std::size_t kPartSize = 200'000;  // Pacing queues these at TestNetwork::kUplinkBps.

// Segment 0 is saved, and the edge has viewers.
class PartDeliveryTest : public testing::Test {
 protected:
  PartDeliveryTest() {
    network_.config.set_low_latency(true);
    network_.update_config();
    network_.save_segments();
    network_.get_playlist(kEdge);
    network_.run_for(500ms);
    network_.filter = [this](const NodeId& source, SendMessage& send) {
      if (filter_ && !filter_(source, send)) return false;
      const pb::DeliveryMessage& body = send.message.delivery();
      received_bytes_[send.destination] +=
          body.push().segment().body().size() + body.fetch_reply().segment().body().size();
      return true;
    };
  }

  static std::string create_part_body(PartIndex index) {
    return std::string(kPartSize, static_cast<char>('a' + index));  // NOLINT(*-braced-init-list)
  }

  void commit_parts(PartIndex count, Duration interval = 333ms) {
    for (PartIndex index = 0; index < count; ++index) {
      network_.commit_part(create_part_body(get_next_part(network_.live_edge).part_index));
      network_.run_for(interval);
    }
  }

  TimedResponse get_part(MediaId part, const NodeId& node_id = kEdge) {
    return network_.wait_for_response(network_.start_part_request(node_id, Kind::kSegment, part));
  }

  TestNetwork network_{4, 3};
  TestNetwork::Filter filter_;
  std::map<NodeId, std::size_t> received_bytes_;
};

TEST_F(PartDeliveryTest, SendsEachByteOnceAlsoWhenPartsCommitInABurst) {
  std::size_t size = 0;
  for (const Duration interval : {333ms, 20ms}) {
    commit_parts(5, interval);
    network_.save_segments();
    network_.run_for(1s);
    const TimedResponse segment =
        network_.get_segment(kEdge, network_.live_edge.next_sequence() - 1);
    EXPECT_EQ(segment.latency, 0s);
    size += segment.body->size();
  }
  EXPECT_GT(size, 10 * kPartSize);
  EXPECT_EQ(received_bytes_[kRelay], size);
  EXPECT_EQ(received_bytes_[kEdge], size);
}

TEST_F(PartDeliveryTest, HoldsHintedPartAndBlockingReloadUntilThePartCommits) {
  EXPECT_THAT(*network_.get_playlist(kEdge).body, HasSubstr("HINT:TYPE=PART,URI=\"1.0.seg\""));
  const RequestId part = network_.start_part_request(kEdge, Kind::kSegment, {1, 0});
  // Segment 0 has one part, so this names the same one.
  const RequestId reload = network_.start_part_request(kEdge, Kind::kPlaylist, {0, 1});
  network_.run_for(300ms);
  commit_parts(1, 0s);
  for (const RequestId request_id : {part, reload}) {
    EXPECT_THAT(network_.wait_for_response(request_id).latency,
                testing::AllOf(testing::Gt(300ms), testing::Lt(320ms)));
  }
  EXPECT_TRUE(*network_.wait_for_response(part).body == create_part_body(0));
  EXPECT_THAT(*network_.wait_for_response(reload).body, HasSubstr("URI=\"1.1.seg\""));
}

TEST_F(PartDeliveryTest, ServesTheSamePartAtAColdNodeAndAfterItsSegmentIsSaved) {
  commit_parts(3);
  const TimedResponse open = get_part({1, 1}, "c2-n2");
  EXPECT_TRUE(*open.body == create_part_body(1));
  network_.save_segments(10);
  const TimedResponse saved = get_part({1, 1}, "c1-n2");
  EXPECT_TRUE(*saved.body == *open.body);
  EXPECT_EQ(saved.etag, open.etag);
  EXPECT_EQ(get_part({1, 4}).status, kStatusNotFound);
}

TEST_F(PartDeliveryTest, FetchesPartFromAnotherSourceIfThePushingOneIsLost) {
  commit_parts(2);
  network_.dead_nodes = {kRelay};
  commit_parts(1, 0s);
  const TimedResponse response = get_part({1, 2});
  EXPECT_TRUE(*response.body == create_part_body(2));
  EXPECT_LT(response.latency, 200ms);
}

TEST_F(PartDeliveryTest, NeverServesCorruptPart) {
  filter_ = [](const NodeId&, SendMessage& send) {
    if (send.destination == kEdge && send.message.delivery().has_push()) {
      send.message.mutable_delivery()->mutable_push()->mutable_segment()->mutable_body()->front() =
          '!';
    }
    return true;
  };
  commit_parts(1, 0s);
  EXPECT_TRUE(*get_part({1, 0}).body == create_part_body(0));
  EXPECT_EQ(network_.event_counts["digest_mismatch"], 1);
}

TEST_F(PartDeliveryTest, DelaysReloadOfAShortFinalPartOnlyOffAir) {
  const auto measure_reload_latency = [&](MediaId part) {
    const TimedResponse response =
        network_.wait_for_response(network_.start_part_request(kEdge, Kind::kPlaylist, part));
    EXPECT_EQ(response.status, 200);
    return response.latency;
  };
  for (const Duration part_duration : {1ms, 333ms}) {
    const MediaId part(network_.live_edge.next_sequence(), 0);
    network_.save_segments();
    network_.live_edge.mutable_window()->rbegin()->mutable_parts(0)->set_duration_us(part_duration /
                                                                                     1us);
    network_.commit_live_edge();
    network_.run_for(100ms);
    EXPECT_LT(measure_reload_latency(part), 100ms);
    network_.run_for(1s);
    const Duration latency = measure_reload_latency(part);
    EXPECT_EQ(latency >= 100ms, part_duration == 1ms);
    EXPECT_LT(latency, 400ms);
  }
}

TEST_F(PartDeliveryTest, RefusesPartsBeyondTheAdvanceLimit) {
  for (const MediaId part : {MediaId(1, 8), MediaId(3, 0)}) {
    EXPECT_EQ(get_part(part).status, kStatusNotFound);
    EXPECT_EQ(network_.wait_for_response(network_.start_part_request(kEdge, Kind::kPlaylist, part))
                  .status,
              kStatusBadRequest);
  }
  EXPECT_EQ(get_part({1, 7}).status, kStatusUnavailable);
}

TEST_F(PartDeliveryTest, NeverContinuesPlaylistWhoseOpenSegmentWasAbandoned) {
  commit_parts(2);
  network_.live_edge.Clear();
  network_.live_edge.set_log_index(1000);
  network_.live_edge.set_epoch(1);
  network_.live_edge.set_generation(1);
  network_.live_edge.set_first_sequence(5);
  network_.live_edge.set_next_sequence(5);
  network_.commit_live_edge();
  network_.run_for(100ms);
  EXPECT_EQ(network_.get_playlist(kEdge).status, kStatusUnavailable);
  EXPECT_NE(get_part({1, 1}).status, kStatusOk);
}

TEST_F(PartDeliveryTest, OverloadGivesJoinsWholeSegmentsAndAltersNoLivePlaylist) {
  commit_parts(2);
  const std::string playlist = *network_.get_playlist(kEdge).body;
  for (const NodeId& node_id : network_.get_node_ids()) {
    network_.egress_bps[node_id] = 0.88 * TestNetwork::kUplinkBps;
  }
  network_.run_for(10s);
  EXPECT_THAT(*network_.join_channel(kEdge).body, HasSubstr("&parts=0\n"));
  EXPECT_EQ(*network_.get_playlist(kEdge).body, playlist);
}

TEST_F(PartDeliveryTest, CpuOverloadGivesJoinsWholeSegmentsBeforeItRefusesAny) {
  commit_parts(2);
  const auto join_at_utilization = [&](double utilization) {
    network_.server_utilization = utilization;
    network_.run_for(10s);
    return network_.join_channel(kEdge);
  };
  EXPECT_THAT(*join_at_utilization(0.65).body, Not(HasSubstr("parts=0")));
  EXPECT_THAT(*join_at_utilization(0.71).body, HasSubstr("&parts=0\n"));
  EXPECT_EQ(join_at_utilization(0.86).status, kStatusUnavailable);
}

TEST_F(PartDeliveryTest, JoinWithoutPartsLeadsToPlaylistsWithoutParts) {
  commit_parts(2);
  EXPECT_THAT(*network_.join_channel(kEdge).body, Not(HasSubstr("parts=0")));
  network_.query = "parts=0";
  EXPECT_THAT(*network_.join_channel(kEdge).body, HasSubstr("&parts=0\n"));
  EXPECT_THAT(*network_.get_playlist(kEdge).body, Not(HasSubstr("PART")));
}

}  // namespace
}  // namespace vmesh::delivery
