#include <gmock/gmock.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using Kind = ViewerRequest::Kind;
using testing::EndsWith;
using testing::HasSubstr;

class BroadcastEndTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.mutable_renditions(0)->add_candidates("x");
    config.mutable_renditions(0)->add_candidates("y");
    start_cluster();
    send_hello("d");
    send_frames(25);
  }

  void end_broadcast() {
    config.set_end_count(config.end_count() + 1);
    publish_config();
  }

  const ViewerResponse& fetch(Kind kind, const std::string& rendition = {},
                              std::optional<Sequence> sequence = {}) {
    deliver_input(
        "z", ViewerRequest{
                 .kind = kind, .channel = "live", .rendition = rendition, .sequence = sequence});
    advance_time(1s);
    return nodes["z"].viewer_response;
  }

  std::string fetch_playlist(const std::string& rendition) {
    return *fetch(Kind::kPlaylist, rendition).body;
  }
};

constexpr const char* kLastLines = "#EXTINF:0.500,\n1.seg\n#EXT-X-ENDLIST\n";

TEST_F(BroadcastEndTest, SavesThePartialSegmentAndClosesThePublisher) {
  EXPECT_EQ(nodes["a"].core->create_report().replicas(0).end_count(), 0);
  end_broadcast();
  advance_time(300ms);
  EXPECT_THAT(fetch_playlist("source"), EndsWith(kLastLines));
  EXPECT_THAT(describe_last_reply(), HasSubstr(R"("next_frame_index":25)"));
  EXPECT_EQ(nodes["a"].core->create_report().replicas(0).end_count(), 1);
  send_hello("d", create_hello(1, 2));
  EXPECT_THAT(describe_last_reply(), HasSubstr("session_closed"));
}

TEST_F(BroadcastEndTest, EndsWithoutTheIngestNodeAndThePrimary) {
  nodes["d"].core.reset();
  nodes["x"].core.reset();
  end_broadcast();
  advance_time(2s);
  EXPECT_THAT(fetch_playlist("source"), EndsWith(kLastLines));
}

TEST_F(BroadcastEndTest, AnswersABlockingReloadAfterTheSessionHasEnded) {
  send_ingest(ingest::kEnd);
  advance_time(5s);
  std::ignore = fetch(Kind::kPlaylist, "source", 2);
  end_broadcast();
  advance_time(1s);
  EXPECT_THAT(*nodes["z"].viewer_response.body, EndsWith(kLastLines));
}

TEST_F(BroadcastEndTest, SurvivesAPowerLossAndARepeatedRequest) {
  end_broadcast();
  advance_time(300ms);
  const std::string playlist = fetch_playlist("source");
  for (const auto& [node_id, node] : nodes) start_node(node_id);
  end_broadcast();
  advance_time(3s);
  EXPECT_EQ(fetch_playlist("source"), playlist);
  EXPECT_THAT(*fetch(Kind::kJoin).body, HasSubstr("/source/playlist.m3u8"));
}

TEST_F(BroadcastEndTest, EachLaterBroadcastHasANewNameAndEarlierOnesStay) {
  for (const int session_id : {2, 3}) {
    end_broadcast();
    send_hello("d", create_hello(session_id, 1));  // Before the end has taken effect.
    advance_time(1s);
    send_frames(20);
  }
  EXPECT_THAT(fetch_playlist("source"), EndsWith(kLastLines));
  EXPECT_THAT(fetch_playlist("source.2"),
              EndsWith("SEQUENCE:1\n#EXTINF:2.000,\n2.seg\n#EXT-X-ENDLIST\n"));
  EXPECT_THAT(fetch_playlist("source.3"), EndsWith("SEQUENCE:2\n#EXTINF:2.000,\n3.seg\n"));
  EXPECT_THAT(*fetch(Kind::kJoin).body, HasSubstr("/source.3/playlist.m3u8"));
  EXPECT_EQ(fetch(Kind::kSegment, "source", 1).status, 200);
  EXPECT_EQ(fetch(Kind::kSegment, "source", 2).status, 404);
  EXPECT_EQ(fetch(Kind::kSegment, "source.2", 1).status, 404);
}

TEST_F(BroadcastEndTest, EncoderOfALaterBroadcastStartsUnderItsName) {
  end_broadcast();
  advance_time(10s);
  send_hello("d", create_hello(2, 1));
  advance_time(1s);
  send_frames(20);
  EXPECT_THAT(nodes["x"].last_encoder_name, EndsWith(".2"));
}

}  // namespace
}  // namespace vmesh::test
