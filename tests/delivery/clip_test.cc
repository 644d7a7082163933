#include "delivery/serving/clip.h"

#include <gmock/gmock.h>

#include <deque>
#include <functional>

#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

constexpr std::int64_t kStartTimeMs = 1'800'000'000'000;  // 2027-01-15T08:00:00Z.

// Segment N starts 2 N seconds after kStartTimeMs.
class ClipTest : public testing::Test {
 protected:
  ClipTest() {
    config.add_renditions()->set_name("source");
    config.add_renditions()->set_name("720p");
    config.mutable_renditions(1)->set_bitrate_bps(3'000'000);
    add_playlist(kSourceLog, 0, 0, 20);
  }

  void add_playlist(LogNumber number, std::uint32_t generation, Sequence begin, Sequence end) {
    pb::LiveEdge& live_edge = live_edges.emplace_back();
    live_edge.set_generation(generation);
    live_edge.set_first_sequence(begin);
    live_edge.set_next_sequence(end);
    for (Sequence sequence = begin; sequence < end; ++sequence) {
      pb::SegmentInfo info;
      info.set_sequence(sequence);
      info.set_duration_us(2'000'000);
      info.set_input_time_ms(kStartTimeMs + 2000 * static_cast<std::int64_t>(sequence));
      info.set_discontinuity_sequence(sequence >= second_session_sequence ? 1 : 0);
      if (get_config) {
        info.mutable_media()->set_unix_time_ms(info.input_time_ms());
        info.mutable_media()->set_independent(sequence % keyframe_segment_interval == 0);
        *info.mutable_media()->mutable_config() = get_config(sequence);
      }
      if (sequence + 6 < end) {
        log::append_to_history(*live_edge.mutable_history(), info);
      } else {
        *live_edge.add_window() = info;
      }
    }
    if (number == kSourceLog) broadcasts.emplace_back();
    broadcasts.back().playlists.push_back({&config, number, &live_edge});
  }

  // Replaces the playlists with a source of 40 segments, whose window starts at 34.
  void create_video_source() {
    config.set_codec(pb::CODEC_H264);
    get_config = [](Sequence) {
      pb::MediaConfig media;
      media.mutable_video()->set_avc_decoder_configuration(std::string{1, 100, 0, 31});
      media.mutable_video()->set_width(1280);
      media.mutable_video()->set_height(720);
      return media;
    };
    broadcasts.clear();
    add_playlist(kSourceLog, 0, 0, 40);
  }

  [[nodiscard]] std::string join_clip(std::int64_t start_s, std::int64_t end_s) const {
    const ClipQuery clip{kStartTimeMs + 1000 * start_s, kStartTimeMs + 1000 * end_s};
    return *create_clip_response({.rewind = RewindQuery{.clip = clip}}, broadcasts).body;
  }
  [[nodiscard]] std::string get_playlist(Sequence first, Sequence last) const {
    return *create_clip_response({.kind = ViewerRequest::Kind::kPlaylist,
                                  .rendition = "source",
                                  .rewind = RewindQuery{.clip = ClipQuery{0, 0, first, last}}},
                                 broadcasts)
                .body;
  }

  pb::ChannelConfig config;
  std::function<pb::MediaConfig(Sequence)> get_config;  // Empty for synthetic segments.
  std::uint64_t keyframe_segment_interval = 1;
  Sequence second_session_sequence = 1000;
  std::deque<pb::LiveEdge> live_edges;
  std::vector<RetainedBroadcast> broadcasts;
};

TEST_F(ClipTest, ListsSegmentsThatOverlapItsTimes) {
  EXPECT_THAT(join_clip(4, 8), EndsWith("\nsource/playlist.m3u8?clip=2-3\n"));
  EXPECT_THAT(join_clip(3, 9), EndsWith("clip=1-4\n"));
  EXPECT_THAT(join_clip(-100, 100), EndsWith("clip=0-19\n"));
  EXPECT_EQ(get_playlist(13, 14),
            "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:VOD\n"
            "#EXT-X-MEDIA-SEQUENCE:13\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n"
            "#EXTINF:2.000,\n13.seg\n#EXTINF:2.000,\n14.seg\n#EXT-X-ENDLIST\n");
}

TEST_F(ClipTest, OffersOnlyNamesThatHaveEverySegment) {
  add_playlist(2, 0, 0, 5);
  add_playlist(2, 1, 10, 19);
  EXPECT_THAT(join_clip(0, 10), HasSubstr("720p/playlist.m3u8?clip=0-4"));
  EXPECT_THAT(join_clip(8, 22), AllOf(HasSubstr("source/"), Not(HasSubstr("720p"))));
  EXPECT_THAT(join_clip(20, 100), HasSubstr("720p.2/playlist.m3u8?clip=10-18"));
}

TEST_F(ClipTest, DescribesItsOwnPicturesAfterLaterSessionWithoutVideo) {
  config.set_codec(pb::CODEC_H264);
  get_config = [](Sequence sequence) {
    pb::MediaConfig media;
    media.mutable_audio()->set_channel_count(2);
    media.mutable_audio()->set_audio_specific_config("\x11\x90");
    if (sequence >= 10) return media;
    media.mutable_video()->set_avc_decoder_configuration(std::string{1, 100, 0, 31});
    media.mutable_video()->set_width(sequence < 5 ? 1920 : 1280);
    media.mutable_video()->set_height(sequence < 5 ? 1080 : 720);
    return media;
  };
  broadcasts.clear();
  add_playlist(kSourceLog, 0, 0, 20);
  add_playlist(2, 0, 0, 20);
  EXPECT_THAT(join_clip(0, 40), HasSubstr("1920x1080\nsource/"));
  EXPECT_THAT(join_clip(10, 20), HasSubstr("1280x720\nsource/"));
  EXPECT_THAT(join_clip(20, 40), Not(HasSubstr("source/")));
}

TEST_F(ClipTest, StartsUnalignedSourceEarlyEnoughForItsKeyframe) {
  keyframe_segment_interval = 5;
  create_video_source();
  EXPECT_THAT(join_clip(42, 46), EndsWith("\nsource/playlist.m3u8?clip=10-22\n"));
  EXPECT_THAT(join_clip(6, 8), EndsWith("clip=0-3\n"));
  EXPECT_THAT(join_clip(74, 78), EndsWith("clip=35-38\n"));
  keyframe_segment_interval = 1;
  add_playlist(2, 0, 0, 40);
  EXPECT_THAT(join_clip(42, 46),
              AllOf(EndsWith("720p/playlist.m3u8?clip=21-22\n"), Not(HasSubstr("source/"))));
}

TEST_F(ClipTest, InfersAlignmentOnlyWithinDiscontinuitySequenceOfWindow) {
  second_session_sequence = 20;
  create_video_source();
  EXPECT_THAT(join_clip(50, 54), EndsWith("clip=25-26\n"));
  EXPECT_THAT(join_clip(30, 34), EndsWith("clip=4-16\n"));
  add_playlist(2, 0, 0, 40);
  EXPECT_THAT(join_clip(50, 54), HasSubstr("source/playlist.m3u8?clip=25-26\n"));
  EXPECT_THAT(join_clip(30, 34), AllOf(EndsWith("clip=15-16\n"), Not(HasSubstr("source/"))));
  keyframe_segment_interval = 5;
  create_video_source();
  EXPECT_THAT(join_clip(46, 50), EndsWith("clip=20-24\n"));
}

TEST_F(ClipTest, RefusesUnalignedSourceWhoseKeyframeMayHaveExpired) {
  keyframe_segment_interval = 100;
  create_video_source();
  broadcasts[0].playlists[0].retention_floor = 5;
  EXPECT_THAT(join_clip(30, 34), AllOf(HasSubstr("clip_expired"), HasSubstr("keyframe before"),
                                       HasSubstr("08:00:32.000Z")));
  EXPECT_THAT(join_clip(32, 34), EndsWith("clip=5-16\n"));
  broadcasts[0].playlists[0].retention_floor = 30;
  EXPECT_THAT(join_clip(70, 74), HasSubstr("keyframe interval"));
}

TEST_F(ClipTest, RefusesExpiredStartInsteadOfShorteningClip) {
  broadcasts[0].playlists[0].retention_floor = 5;
  const auto is_expired = AllOf(HasSubstr("clip_expired"), HasSubstr("08:00:10.000Z"));
  EXPECT_THAT(join_clip(9, 20), is_expired);
  EXPECT_THAT(join_clip(0, 4), is_expired);
  EXPECT_THAT(join_clip(10, 12), EndsWith("clip=5-5\n"));
  EXPECT_THAT(get_playlist(4, 6), HasSubstr("clip_expired"));
}

TEST_F(ClipTest, RefusesRangeWithoutSegmentsOrWithTwoBroadcasts) {
  EXPECT_THAT(join_clip(40, 50), AllOf(HasSubstr("clip_empty"), HasSubstr("08:00:40.000Z")));
  EXPECT_THAT(get_playlist(19, 20), HasSubstr("unknown_segment"));
  add_playlist(kSourceLog, 1, 20, 30);
  EXPECT_THAT(join_clip(38, 42), HasSubstr("clip_spans_broadcasts"));
  EXPECT_THAT(join_clip(2, 4), EndsWith("source/playlist.m3u8?clip=1-1\n"));
  EXPECT_THAT(join_clip(40, 42), EndsWith("source.2/playlist.m3u8?clip=20-20\n"));
}

}  // namespace
}  // namespace vmesh::delivery
