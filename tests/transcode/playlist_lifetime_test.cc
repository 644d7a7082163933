// When playlists end and expire, and what rewind lists.

#include <gmock/gmock.h>

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

using Kind = ViewerRequest::Kind;
using testing::EndsWith;
using testing::HasSubstr;

class PlaylistLifetimeTest : public TranscodeTest {
 protected:
  void end_broadcast(Duration delay = 1s) {
    config.set_end_count(config.end_count() + 1);
    publish_config();
    advance_time(delay);
  }

  void begin_session(int frame_count) {
    send_hello("d", create_hello(++session_id_, 1));
    advance_time(1s);
    send_frames(frame_count);
  }

  ViewerResponse fetch_response(ViewerRequest request) {
    request.channel = "live";
    nodes["z"].viewer_response = {.body = std::make_shared<std::string>()};
    deliver_input("z", std::move(request));
    advance_time(100ms);
    return nodes["z"].viewer_response;
  }

  ViewerResponse fetch_playlist(const std::string& name, std::optional<RewindQuery> rewind = {}) {
    return fetch_response({.kind = Kind::kPlaylist, .rendition = name, .rewind = rewind});
  }

  std::string fetch_rewind_playlist() { return *fetch_playlist("source", RewindQuery()).body; }

  std::uint32_t get_end_count() { return nodes["a"].core->create_report().replicas(0).end_count(); }

 private:
  std::uint64_t session_id_ = 1;
};

TEST_F(PlaylistLifetimeTest, EndedPlaylistOutlivesLaterBroadcastsUpToTheLimit) {
  start_stream();
  for (int index = 0; index < 32; ++index) {
    end_broadcast();
    begin_session(5);
    ASSERT_THAT(*fetch_playlist("source").body, EndsWith("0.seg\n#EXT-X-ENDLIST\n")) << index;
  }
  end_broadcast();
  begin_session(5);
  EXPECT_EQ(fetch_playlist("source").status, 410);
}

TEST_F(PlaylistLifetimeTest, EndedPlaylistExpiresBeforeItsSegments) {
  config.set_retention_ms(10'000);
  start_stream();
  end_broadcast();
  begin_session(20);
  advance_time(6s);
  EXPECT_EQ(fetch_playlist("source").status, 200);
  advance_time(9s);
  EXPECT_EQ(fetch_playlist("source").status, 410);
  begin_session(300);
  EXPECT_EQ(fetch_playlist("source").status, 410);
}

TEST_F(PlaylistLifetimeTest, EndedPlaylistStaysForTheRetentionBesideShortSegments) {
  config.set_retention_ms(60'000);
  start_stream();
  end_broadcast();
  for (int index = 0; index < 75; ++index) {
    begin_session(1);  // With the request, 1.2 s for each segment.
    const int status = fetch_playlist("source").status;
    ASSERT_THAT(status, testing::AnyOf(200, index < 49 ? 200 : 410)) << index;
  }
  EXPECT_EQ(fetch_playlist("source").status, 410);
}

TEST_F(PlaylistLifetimeTest, CachedSegmentExpires) {
  config.set_retention_ms(10'000);
  start_stream();
  send_frames(140);
  const ViewerRequest request{.kind = Kind::kSegment, .rendition = "source", .sequence = 0};
  EXPECT_EQ(fetch_response(request).status, 200);
  for (int index = 0; index < 25; ++index) {
    advance_time(1s);
    fetch_response(request);
  }
  EXPECT_EQ(fetch_response(request).status, 410);
}

TEST_F(PlaylistLifetimeTest, RewindListsExactlyTheRetainedSegmentsOffAir) {
  config.set_retention_ms(128'000);
  start_stream();
  send_frames(130);  // Segment 0 leaves the window.
  advance_time(90s);
  begin_session(160);
  EXPECT_THAT(fetch_rewind_playlist(), HasSubstr("MEDIA-SEQUENCE:0\n"));
  advance_time(30s);
  EXPECT_THAT(fetch_rewind_playlist(), HasSubstr("MEDIA-SEQUENCE:1\n"));
  advance_time(128s);
  EXPECT_THAT(fetch_rewind_playlist(), HasSubstr("MEDIA-SEQUENCE:9\n"));
}

TEST_F(PlaylistLifetimeTest, OnAirAfterAGapTheLogAloneSetsTheStartOfRewind) {
  config.set_retention_ms(20'000);
  start_stream();
  send_frames(290);
  advance_time(11s);
  begin_session(20);
  std::map<Sequence, std::string> playlists;  // By the number after the last segment.
  for (int index = 0; index < 100; ++index) {
    deliver_input("z", ViewerRequest{.kind = Kind::kPlaylist,
                                     .channel = "live",
                                     .rendition = "source",
                                     .rewind = RewindQuery()});
    send_frames(1);
    const ViewerResponse& response = nodes["z"].viewer_response;
    ASSERT_EQ(response.status, 200);
    ASSERT_EQ(playlists.try_emplace(response.next_sequence, *response.body).first->second,
              *response.body);
  }
}

TEST_F(PlaylistLifetimeTest, ClockStepAtThePrimaryLeavesRewindUnchanged) {
  start_stream();
  send_frames(200);
  deliver_input("d", ResourceSample{.unix_time_ms = 3'600'000});
  send_frames(60);
  EXPECT_THAT(fetch_rewind_playlist(), HasSubstr("MEDIA-SEQUENCE:0\n"));
}

TEST_F(PlaylistLifetimeTest, NameFromBeforeALongPauseEndsWithTheBroadcast) {
  start_stream(2.5, 0.1);
  send_frames(120);
  config.mutable_renditions(1)->set_cpu_us_per_frame(1);
  publish_config();
  send_frames(80);
  ASSERT_EQ(fetch_playlist("high.2").status, 200);
  EXPECT_EQ(fetch_playlist("high").location, "../high.2/playlist.m3u8");
  EXPECT_EQ(fetch_playlist("high", RewindQuery()).status, 503);
  end_broadcast();
  EXPECT_EQ(fetch_playlist("high").location, "../high.2/playlist.m3u8");
  EXPECT_THAT(*fetch_playlist("high.2").body, EndsWith("#EXT-X-ENDLIST\n"));
  EXPECT_THAT(*fetch_playlist("high", RewindQuery()).body, EndsWith("#EXT-X-ENDLIST\n"));
}

TEST_F(PlaylistLifetimeTest, EndWaitsForAPausedRenditionButNotForItsCores) {
  start_stream(2.5, 0.1);
  ASSERT_TRUE(get_live_edge(kHighLog).paused());
  config.mutable_renditions(1)->set_cpu_us_per_frame(3 * frame_cost_us);
  end_broadcast(300ms);
  EXPECT_EQ(get_end_count(), 0);
  send_hello("d", create_hello(2, 1));  // The next broadcast keeps the node overloaded.
  send_frames(100);
  EXPECT_EQ(get_end_count(), 1);
  EXPECT_THAT(*fetch_playlist("high").body, EndsWith("#EXT-X-ENDLIST\n"));
}

}  // namespace
}  // namespace vmesh::test
