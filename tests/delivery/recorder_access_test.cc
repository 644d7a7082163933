#include <gmock/gmock.h>

#include "core/recorder_token.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using Kind = ViewerRequest::Kind;
using testing::HasSubstr;

constexpr const char* kEdge = "c4-n2";

class RecorderAccessTest : public testing::Test {
 protected:
  RecorderAccessTest() {
    network.config.set_record(true);
    network.update_config();
    network.save_segments(20);
    token = create_recorder_token(network.config);
  }

  TimedResponse send_request(ViewerRequest request) {
    request.channel = "final";
    return network.wait_for_response(network.send_request(kEdge, std::move(request)));
  }
  int get_segment_status(Sequence sequence) {
    return send_request({.kind = Kind::kSegment,
                         .rendition = "720p",
                         .sequence = sequence,
                         .recorder_token = token})
        .status;
  }

  TestNetwork network{6, 3};
  std::string token;
};

TEST_F(RecorderAccessTest, OverloadedNodeShedsClipsAndRewindButNoRecorder) {
  const ViewerRequest clip{.kind = Kind::kPlaylist,
                           .rendition = "720p",
                           .rewind = RewindQuery{.clip = ClipQuery{0, 0, 18, 19}}};
  EXPECT_EQ(send_request(clip).status, 200);
  network.egress_bps[kEdge] = 0.99 * TestNetwork::kUplinkBps;
  network.run_for(30s);
  EXPECT_THAT(*send_request(clip).body, HasSubstr("overloaded"));
  network.get_segment(kEdge, 1);  // Takes rewind's share.
  EXPECT_EQ(network.get_segment(kEdge, 0).status, 503);
  EXPECT_THAT(*send_request({.kind = Kind::kCatalog, .recorder_token = token}).body,
              HasSubstr("19.seg"));
  for (Sequence sequence = 0; sequence < 20; ++sequence)
    EXPECT_EQ(get_segment_status(sequence), 200);
}

TEST_F(RecorderAccessTest, RecorderIsNoAudience) {
  const auto count_audience = [&] {
    network.run_for(3s);
    std::uint32_t count = 0;
    for (const NodeId& node_id : network.get_node_ids()) {
      count += network.get_node(node_id).service.get_audience(kLogId);
    }
    return count;
  };
  for (int count = 0; count < 2; ++count) EXPECT_EQ(get_segment_status(19), 200);
  EXPECT_EQ(count_audience(), 0);
  network.get_segment(kEdge, 19);
  EXPECT_GT(count_audience(), 0);
}

TEST_F(RecorderAccessTest, TokenEndsWithStreamKey) {
  network.config.set_stream_key_hash("rotated");
  network.update_config();
  EXPECT_EQ(get_segment_status(19), 403);
}

}  // namespace
}  // namespace vmesh::delivery
