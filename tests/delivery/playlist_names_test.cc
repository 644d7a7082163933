#include <gmock/gmock.h>

#include <regex>

#include "core/channel.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using Kind = ViewerRequest::Kind;

constexpr const char* kEdge = "c3-n2";
constexpr LogNumber kLowestLog = 3;

class PlaylistNamesTest : public testing::Test {
 protected:
  // Gives another rendition the current live edge of 720p.
  void copy_live_edge(LogNumber number) {
    for (const NodeId& node_id : network.config.membership().replicas()) {
      network.get_node(node_id).replica.other_live_edges[number] = network.live_edge;
    }
  }

  void commit_all_renditions() {
    network.commit_live_edge();
    copy_live_edge(kSourceLog);
    copy_live_edge(kLowestLog);
  }

  void end_broadcast() {
    network.save_segments(3);
    network.live_edge.mutable_broadcast()->set_ended(true);
    commit_all_renditions();
  }

  void rename_rendition() {
    pb::LiveEdge& live_edge = network.live_edge;
    if (live_edge.broadcast().ended()) live_edge.mutable_ended()->Add(pb::LiveEdge(live_edge));
    live_edge.set_generation(live_edge.generation() + 1);
    live_edge.set_first_sequence(live_edge.next_sequence());
    live_edge.clear_window();
  }

  void begin_broadcast() {
    rename_rendition();
    network.live_edge.mutable_broadcast()->set_ended(false);
    network.live_edge.mutable_broadcast()->set_number(1);
    commit_all_renditions();
  }

  // Only the last replica survives.
  void recover_channel() {
    pb::ChannelConfig& config = network.config;
    pb::ArchivedGeneration& archive = *config.add_archives();
    archive.set_id(config.id());
    *archive.mutable_membership()->mutable_retiring_replicas() = config.membership().replicas();
    config.set_id(config.id() + 1);
    config.set_generation(1);
    config.set_names_include_generation(true);
    network.dead_nodes = {"c0-n0", "c1-n0"};
    network.update_config();
  }

  static std::set<std::string> parse_names(const TimedResponse& join) {
    const std::regex pattern("([^/]+)/playlist");
    return {std::sregex_token_iterator(join.body->begin(), join.body->end(), pattern, 1),
            std::sregex_token_iterator()};
  }

  TestNetwork network{4, 3};
};

TEST_F(PlaylistNamesTest, RecreatedChannelReusesNoPlaylistUrl) {
  network.config.set_generation(8'000'000);
  network.config.set_names_include_generation(true);
  network.live_edge.set_next_sequence(get_first_sequence(network.config));
  network.update_config();
  network.save_segments();
  const std::string name = "720p.8000000000000001";
  EXPECT_THAT(parse_names(network.join_channel(kEdge)), testing::Contains(name));
  EXPECT_EQ(network.get_playlist(kEdge, {}, name).status, 200);
  EXPECT_EQ(network.get_segment(kEdge, get_first_sequence(network.config), name).status, 200);
  for (const char* old_name : {"720p", "720p.2", "720p.1000000001"}) {
    EXPECT_EQ(network.get_playlist(kEdge, {}, old_name).status, 410);
    EXPECT_EQ(network.get_segment(kEdge, get_first_sequence(network.config), old_name).status, 404);
  }
  EXPECT_EQ(network.get_playlist(kEdge, {}, "720p.8000000000000002").status, 404);
  // The node may have missed a change of the ladder. The suffix is 2^32 above that of `name`.
  EXPECT_EQ(network.get_playlist(kEdge, {}, "720p.8000004294967297").status, 503);
}

TEST_F(PlaylistNamesTest, EndedPlaylistPassesTheReadBarrier) {
  end_broadcast();
  EXPECT_THAT(*network.get_playlist(kEdge).body, HasSubstr("#EXT-X-ENDLIST"));
  network.isolated_cabinets = {"c3"};
  EXPECT_EQ(network.get_playlist(kEdge).status, 503);
}

TEST_F(PlaylistNamesTest, EndedPlaylistIsNewerThanTheOpenOne) {
  network.save_segments(3);
  const Sequence open_sequence = network.get_playlist(kEdge).next_sequence;
  network.live_edge.mutable_broadcast()->set_ended(true);
  network.commit_live_edge();
  EXPECT_GT(network.get_playlist(kEdge).next_sequence, open_sequence);
}

TEST_F(PlaylistNamesTest, HeldPreloadHintFailsWhenTheBroadcastEnds) {
  network.config.set_low_latency(true);
  network.update_config();
  network.save_segments();
  const RequestId request_id = network.start_part_request(kEdge, Kind::kSegment, {1, 0});
  network.run_for(200ms);
  network.live_edge.mutable_broadcast()->set_ended(true);
  network.commit_live_edge();
  EXPECT_EQ(network.wait_for_response(request_id).status, 404);
}

TEST_F(PlaylistNamesTest, MediaOfALaterGenerationIsUnknownOnlyAfterABarrier) {
  for (const int expected_status : {404, 503}) {
    for (const RequestId request_id :
         {network.start_part_request(kEdge, Kind::kSegment, {1'000'000'000, 0}),
          network.start_request(kEdge, Kind::kInitialization)}) {
      EXPECT_EQ(network.wait_for_response(request_id).status, expected_status);
    }
    network.isolated_cabinets = {"c3"};
  }
}

TEST_F(PlaylistNamesTest, JoinDuringOutageWaitsForTheCurrentNames) {
  end_broadcast();
  network.join_channel(kEdge);  // Unlike the other node, this one then has stale live edges.
  network.dead_nodes = {kEdge, "c2-n2"};
  begin_broadcast();
  const std::vector requests = {network.start_request(kEdge, Kind::kJoin),
                                network.start_request("c2-n2", Kind::kJoin)};
  network.run_for(450ms);
  network.dead_nodes.clear();
  for (const RequestId request_id : requests) {
    EXPECT_THAT(parse_names(network.wait_for_response(request_id)),
                ElementsAre("360p.2", "720p.2", "source.2"));
  }
}

TEST_F(PlaylistNamesTest, JoinInFirstSegmentOfLaterBroadcastOffersEveryRendition) {
  network.config.set_low_latency(true);
  network.update_config();
  end_broadcast();
  network.get_playlist(kEdge);
  begin_broadcast();
  network.commit_part("part");
  commit_all_renditions();
  network.run_for(2s);
  EXPECT_THAT(parse_names(network.join_channel(kEdge)),
              ElementsAre("360p.2", "720p.2", "source.2"));
}

TEST_F(PlaylistNamesTest, JoinOffAirOmitsRenditionThatReturnedWithoutSegment) {
  network.save_segments(3);
  commit_all_renditions();
  rename_rendition();
  network.commit_live_edge();
  EXPECT_THAT(parse_names(network.join_channel(kEdge)), ElementsAre("360p", "source"));
  network.save_segments();
  EXPECT_THAT(parse_names(network.join_channel(kEdge)), ElementsAre("360p", "720p.2", "source"));
}

TEST_F(PlaylistNamesTest, JoinOffersEndedPlaylistsAfterRenameOffAir) {
  end_broadcast();
  rename_rendition();
  commit_all_renditions();
  EXPECT_THAT(parse_names(network.join_channel(kEdge)), ElementsAre("360p", "720p", "source"));
}

TEST_F(PlaylistNamesTest, JoinOffersNoExpiredPlaylist) {
  end_broadcast();
  rename_rendition();
  commit_all_renditions();
  for (const NodeId& node_id : network.config.membership().replicas()) {
    network.get_node(node_id).replica.listing_floor = network.live_edge.next_sequence();
  }
  EXPECT_THAT(parse_names(network.join_channel(kEdge)),
              ElementsAre("360p.2", "720p.2", "source.2"));
}

TEST_F(PlaylistNamesTest, RewindJoinOffAirOffersAProvenPlaylistOfTheSameBroadcast) {
  network.save_segments(3);
  network.live_edge.mutable_ended()->Add(pb::LiveEdge(network.live_edge));
  rename_rendition();
  commit_all_renditions();
  EXPECT_THAT(parse_names(network.join_channel(kEdge)),
              ElementsAre("360p.2", "720p.2", "source.2"));
  network.query = kRewindParameter;
  EXPECT_THAT(parse_names(network.join_channel(kEdge)), ElementsAre("360p", "720p", "source"));
}

TEST_F(PlaylistNamesTest, ArchiveServesSegmentsAndPartsOfItsLastReplica) {
  network.config.set_low_latency(true);
  network.update_config();
  for (int index = 0; index < 2; ++index) {
    network.commit_part("part");
    network.save_segments();
  }
  recover_channel();
  EXPECT_EQ(network.get_segment(kEdge, 0).status, 200);
  EXPECT_EQ(
      *network.wait_for_response(network.start_part_request(kEdge, Kind::kSegment, {1, 0})).body,
      "part");
}

TEST_F(PlaylistNamesTest, StoppingNodesRedirectNoViewerToEachOther) {
  network.save_segments();
  const auto stop_nodes_except = [&](const std::string& cabinet) {
    for (const NodeId& node_id : network.get_node_ids()) {
      if (TestNetwork::get_cabinet(node_id) != cabinet)
        network.get_node(node_id).context.begin_stop();
    }
  };
  stop_nodes_except("c1");
  for (int index = 0; index < 20; ++index) {
    EXPECT_THAT(network.get_playlist(kEdge).location, HasSubstr("//c1-"));
  }
  stop_nodes_except("");
  EXPECT_EQ(network.get_playlist(kEdge).status, 200);
}

TEST_F(PlaylistNamesTest, HttpsUrlsNameOnlyNodesWithCertificate) {
  network.is_secure = true;
  network.save_segments();
  network.update_nodes([](pb::NodeInfo& node) {
    if (node.id() != kEdge && node.id() != "c1-n2") node.clear_https_port();
  });
  for (int index = 0; index < 20; ++index) {
    EXPECT_THAT(*network.join_channel(kEdge).body,
                testing::AllOf(HasSubstr("https://c1-n2:8443/"), Not(HasSubstr(":0/"))));
    network.run_for(1s);
  }
  network.get_node(kEdge).context.begin_stop();
  for (int index = 0; index < 20; ++index) {
    EXPECT_THAT(network.get_playlist(kEdge).location, HasSubstr("https://c1-n2:8443/"));
  }
}

TEST_F(PlaylistNamesTest, JoinOfH264ChannelIsRefusedUntilTheSourceCanBeListed) {
  network.config.set_codec(pb::CODEC_H264);
  network.update_config();
  for (int segment_count = 0; segment_count < 2; ++segment_count) {
    const TimedResponse response = network.join_channel(kEdge);
    EXPECT_EQ(response.status, 503);
    EXPECT_EQ(response.retry_after_s, 1);
    EXPECT_THAT(*response.body, HasSubstr("\"code\":\"off_air\""));
    network.save_segments();
    commit_all_renditions();
  }
  EXPECT_EQ(network.join_channel(kEdge).status, 200);
}

}  // namespace
}  // namespace vmesh::delivery
