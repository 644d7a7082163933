// Renditions that are encoded only for an audience, and names that redirect.

#include <gmock/gmock.h>

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

using Kind = ViewerRequest::Kind;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

class OnDemandTest : public TranscodeTest {
 protected:
  void start_on_demand(std::uint32_t min_viewer_count, double primary_cores = 4) {
    config.set_transcoding(pb::TRANSCODING_ON_DEMAND);
    config.set_transcode_min_viewers(min_viewer_count);
    start_stream(primary_cores, primary_cores == 4 ? 4 : 0.1);
    send_frames(95);
  }

  // Sends frames until the response arrives, and stores how long that took.
  ViewerResponse fetch_response(ViewerRequest request) {
    request.channel = "live";
    request.request_id = ++request_id_;
    const MonotonicTime start_time = get_time();
    deliver_input("d", std::move(request));
    while (nodes["d"].viewer_response.request_id != request_id_ && get_time() - start_time < 7s) {
      is_on_air ? send_frames(1) : advance_time(100ms);
    }
    response_delay = get_time() - start_time;
    return nodes["d"].viewer_response;
  }

  std::string join_channel() { return *fetch_response({.kind = Kind::kJoin}).body; }
  ViewerResponse fetch_playlist(const std::string& name) {
    return fetch_response({.kind = Kind::kPlaylist, .rendition = name});
  }

  // Each viewer fetches one segment of the source every 2 s.
  void watch_source(std::uint32_t viewer_count, Duration duration) {
    for (Duration time{}; time < duration; time += 2s) {
      deliver_input("d", ViewerRequest{.request_id = ++request_id_,
                                       .kind = Kind::kSegment,
                                       .channel = "live",
                                       .rendition = "source",
                                       .sequence = get_live_edge(kSourceLog).next_sequence() - 1,
                                       .request_count = viewer_count});
      send_frames(2 * kFps);
    }
  }

  int count_transcoded_frames() {
    return nodes["x"].encoded_frame_count + nodes["y"].encoded_frame_count +
           nodes["z"].encoded_frame_count;
  }

  bool is_idle() { return get_live_edge(kHighLog).idleness() != pb::IDLENESS_NONE; }

  void end_broadcast() {
    is_on_air = false;
    config.set_end_count(config.end_count() + 1);
    publish_config();
    advance_time(2s);
  }

  bool is_on_air = true;
  Duration response_delay{};

 private:
  RequestId request_id_ = 0;
};

TEST_F(OnDemandTest, UnwatchedChannelRunsNoEncoderAndIsNotShed) {
  start_on_demand(1);
  EXPECT_THAT(join_channel(), HasSubstr("/high.2/"));
  send_frames(300);
  EXPECT_EQ(count_transcoded_frames(), 0);
  for (const pb::NodeReport report = nodes["x"].core->create_report();
       const pb::PrimaryReport& primary : report.primaries()) {
    EXPECT_TRUE(primary.idle());
    EXPECT_FALSE(primary.paused());
  }
}

TEST_F(OnDemandTest, FirstViewerGetsTheLastCompleteSegmentAtOnce) {
  start_on_demand(1);
  for (const char* name : {"/source/", "/high.2/", "/middle.2/", "/low.2/"}) {
    EXPECT_THAT(join_channel(), HasSubstr(name));
  }
  const Sequence sequence = get_live_edge(kSourceLog).next_sequence() - 1;
  EXPECT_THAT(*fetch_playlist("low.2").body, HasSubstr(fmt::format("\n{}.seg\n", sequence)));
  EXPECT_LE(response_delay, 200ms);
  send_frames(40);
  for (const LogNumber number : {kHighLog, kMiddleLog, kLowLog}) {
    EXPECT_EQ(get_live_edge(number).next_sequence(), get_live_edge(kSourceLog).next_sequence());
  }
}

TEST_F(OnDemandTest, AudienceBelowTheThresholdGetsOnlyTheSource) {
  start_on_demand(5);
  watch_source(12, 2s);  // Four viewers fetch their first three segments.
  watch_source(4, 20s);
  EXPECT_THAT(join_channel(), Not(HasSubstr("/low")));
  EXPECT_EQ(count_transcoded_frames(), 0);
  watch_source(5, 6s);
  EXPECT_THAT(join_channel(), HasSubstr("/high.2/"));
}

TEST_F(OnDemandTest, SaturatedNodeStartsNoLadderForAMarginalAudience) {
  start_on_demand(5);
  processing_delays["x"] = 400ms;
  send_frames(5 * kFps);
  watch_source(6, 8s);
  EXPECT_EQ(count_transcoded_frames(), 0);
  processing_delays.clear();
  watch_source(6, 6s);
  EXPECT_THAT(join_channel(), HasSubstr("/high.2/"));
}

TEST_F(OnDemandTest, LadderRunsForAMinuteAfterItsAudienceAlsoThroughATakeover) {
  start_on_demand(5);
  watch_source(100, 4s);
  send_frames(30 * kFps);
  nodes["x"].core.reset();
  send_frames(30 * kFps);
  EXPECT_FALSE(is_idle());
  send_frames(12 * kFps);
  EXPECT_TRUE(is_idle());
  const int frame_count = count_transcoded_frames();
  EXPECT_EQ(fetch_playlist("high.2").status, 503);
  EXPECT_EQ(count_transcoded_frames(), frame_count);
  watch_source(100, 4s);
  EXPECT_EQ(fetch_playlist("high.2").location, "../high.3/playlist.m3u8");
  EXPECT_EQ(fetch_playlist("high").location, "../high.3/playlist.m3u8");
}

TEST_F(OnDemandTest, SuccessorOfAnIdlePrimaryStaysIdleAndStartsForAViewer) {
  start_on_demand(1);
  nodes["x"].core.reset();
  send_frames(50);
  EXPECT_EQ(get_holder(kHighLog), "y");
  EXPECT_EQ(count_transcoded_frames(), 0);
  EXPECT_THAT(*fetch_playlist("high.2").body, HasSubstr(".seg\n"));
  EXPECT_LE(response_delay, 200ms);
}

TEST_F(OnDemandTest, ViewerWhoArrivesAsThePrimaryFailsPlaysWithin2Seconds) {
  start_on_demand(1);
  nodes["x"].core.reset();
  EXPECT_THAT(*fetch_playlist("low.2").body, HasSubstr(".seg\n"));
  EXPECT_LE(response_delay, 2s);
}

TEST_F(OnDemandTest, RequestForTheIdleNameStartsTheRenditionAndIsRedirected) {
  start_on_demand(1);
  EXPECT_EQ(fetch_playlist("high").location, "../high.2/playlist.m3u8");
  EXPECT_LE(response_delay, 200ms);
}

TEST_F(OnDemandTest, NodeWithoutCoresStartsTheLadderFromTheBottom) {
  start_on_demand(1, 2.5);
  EXPECT_THAT(*fetch_playlist("high.2").body, HasSubstr("rendition_shed"));
  send_frames(10);
  EXPECT_THAT(join_channel(), testing::AllOf(HasSubstr("/middle.2/"), Not(HasSubstr("/high"))));
  send_frames(80 * kFps);
  EXPECT_TRUE(is_idle());
}

TEST_F(OnDemandTest, ShedRenditionBecomesIdleWithoutItsAudience) {
  start_on_demand(5);
  watch_source(100, 4s);
  isolated_nodes = {"y", "z"};
  config.mutable_renditions(1)->set_cpu_us_per_frame(3 * frame_cost_us);
  publish_config();
  send_frames(50);
  ASSERT_TRUE(get_live_edge(kHighLog).paused() && !is_idle());
  send_frames(70 * kFps);
  EXPECT_TRUE(is_idle());
}

TEST_F(OnDemandTest, IdleRenditionEndsWithItsBroadcastAndReleasesItsLease) {
  start_on_demand(1);
  end_broadcast();
  EXPECT_EQ(nodes["a"].core->create_report().replicas(0).end_count(), 1);
  EXPECT_EQ(nodes["x"].core->create_report().primaries_size(), 0);
  advance_time(5s);
  EXPECT_TRUE(get_status("a").idle());
  send_hello("d", create_hello(2, 1));
  is_on_air = true;
  send_frames(50);
  EXPECT_EQ(count_transcoded_frames(), 0);
  EXPECT_THAT(join_channel(), HasSubstr("/high.3/"));
  EXPECT_THAT(*fetch_playlist("high.3").body, HasSubstr(".seg\n"));
}

TEST_F(OnDemandTest, ChangeOfTheSettingAppliesToTheRunningBroadcast) {
  start_on_demand(5);
  config.set_transcoding(pb::TRANSCODING_ALWAYS);
  publish_config();
  send_frames(20);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  config.set_transcoding(pb::TRANSCODING_ON_DEMAND);
  publish_config();
  send_frames(30);
  EXPECT_TRUE(is_idle());
}

TEST_F(OnDemandTest, ShedNameRedirectsPastItsRetentionAndTheEndOfItsBroadcast) {
  config.set_retention_ms(10'000);
  start_stream(2.5, 0.1);
  send_frames(120);
  EXPECT_THAT(*fetch_playlist("high").body, HasSubstr("rendition_shed"));
  config.mutable_renditions(1)->set_cpu_us_per_frame(1);
  publish_config();
  send_frames(60 * kFps);
  EXPECT_EQ(fetch_playlist("high").status, 307);
  end_broadcast();
  send_hello("d", create_hello(2, 1));
  is_on_air = true;
  send_frames(30);
  EXPECT_EQ(fetch_playlist("high").location, "../high.2/playlist.m3u8");
  EXPECT_THAT(*fetch_playlist("high.2").body, EndsWith("#EXT-X-ENDLIST\n"));
  EXPECT_EQ(fetch_playlist("high.3").status, 200);
}

}  // namespace
}  // namespace vmesh::test
