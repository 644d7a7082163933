#include "delivery/serving/variants.h"

#include <gmock/gmock.h>

#include "codec/media_config.h"
#include "support/media_frames.h"
#include "support/media_samples.h"

namespace vmesh::delivery {
namespace {

pb::LiveEdge create_live_edge(const std::vector<std::uint32_t>& widths) {
  pb::LiveEdge live_edge;
  for (const std::uint32_t width : widths) {
    const Sequence sequence = live_edge.window_size();
    pb::SegmentInfo& info = *live_edge.add_window();
    info.set_sequence(sequence);
    info.set_discontinuity_sequence(width == widths[0] ? 0 : 1);
    info.set_duration_us(2'002'000);
    info.set_size(500'500);
    pb::SegmentMedia& media = *info.mutable_media();
    *media.mutable_config() = vmesh::test::create_media_config(width);
    media.set_unix_time_ms(1'800'000'000'000 + 2002 * static_cast<std::int64_t>(sequence));
    media.set_video_frame_count(60);
    media.set_audio_byte_count(32'032);
    media.set_independent(true);
  }
  return live_edge;
}

pb::ChannelConfig create_config() {
  pb::ChannelConfig config;
  config.set_codec(pb::CODEC_H264);
  config.add_renditions()->set_name("source");
  config.add_renditions()->set_name("720p");
  config.mutable_renditions(1)->set_bitrate_bps(3'000'000);
  return config;
}

TEST(VideoPlaylistTest, ConfigurationChangeHasADiscontinuityAndANewMap) {
  const auto format_map = [](std::uint32_t width) {
    return "#EXT-X-MAP:URI=\"" +
           codec::format_initialization_name(vmesh::test::create_media_config(width)) + "\"\n";
  };
  EXPECT_EQ(format_media_playlist(create_live_edge({1280, 1280, 960}), 3, pb::CODEC_H264),
            "#EXTM3U\n"
            "#EXT-X-VERSION:6\n"
            "#EXT-X-TARGETDURATION:2\n"
            "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
            "#EXT-X-MEDIA-SEQUENCE:0\n"
            "#EXT-X-DISCONTINUITY-SEQUENCE:0\n" +
                format_map(1280) +
                "#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:00.000Z\n"
                "#EXTINF:2.002,\n0.m4s\n"
                "#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:02.002Z\n"
                "#EXTINF:2.002,\n1.m4s\n"
                "#EXT-X-DISCONTINUITY\n" +
                format_map(960) +
                "#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:04.004Z\n"
                "#EXTINF:2.002,\n2.m4s\n");
}

TEST(VideoPlaylistTest, BandwidthCoversTheLargestPossibleSegmentWithAudio) {
  const Variant variant =
      create_variant(create_config(), 2, create_live_edge({1280})).value_or(Variant());
  EXPECT_EQ(variant.bandwidth_bps, 4'050'000 + 128'000 + 16'000);
  EXPECT_EQ(variant.attributes,
            ",CODECS=\"avc1.64001f,mp4a.40.2\",RESOLUTION=1280x720,FRAME-RATE=29.970");
}

TEST(VideoPlaylistTest, SourceIsListedOnlyOnceItsKeyframesAreKnownToAlign) {
  EXPECT_FALSE(create_variant(create_config(), kSourceLog, create_live_edge({1280})).has_value());
  pb::LiveEdge live_edge = create_live_edge({1280, 1280});
  EXPECT_TRUE(create_variant(create_config(), kSourceLog, live_edge).has_value());
  live_edge.mutable_window(1)->mutable_media()->set_independent(false);
  EXPECT_FALSE(create_variant(create_config(), kSourceLog, live_edge).has_value());
}

TEST(VideoPlaylistTest, OnlyTheLowestRenditionIsListedAlthoughItIsLargerThanTheInput) {
  pb::ChannelConfig config = create_config();
  config.add_renditions()->set_name("360p");
  pb::LiveEdge live_edge = create_live_edge({1280, 1280});
  EXPECT_TRUE(create_variant(config, 2, live_edge).has_value());
  live_edge.mutable_window(1)->mutable_media()->set_upscaled(true);
  EXPECT_EQ(find_unlisted_reason(config, 2, live_edge), "the rendition is larger than the input");
  EXPECT_TRUE(create_variant(config, 3, live_edge).has_value());
}

TEST(VideoPlaylistTest, SourceHasItsShownSizeAndIsUnlistedIfBrowsersWouldShowItWrongly) {
  pb::LiveEdge live_edge = create_live_edge({960, 960});
  pb::VideoConfig& video =
      *live_edge.mutable_window(1)->mutable_media()->mutable_config()->mutable_video();
  video.mutable_display()->set_sample_aspect_width(4);
  video.mutable_display()->set_sample_aspect_height(3);
  EXPECT_THAT(create_variant(create_config(), kSourceLog, live_edge).value_or(Variant()).attributes,
              ::testing::HasSubstr("RESOLUTION=1280x720"));
  const auto get_reason = [&] {
    return find_unlisted_reason(create_config(), kSourceLog, live_edge).value_or("");
  };
  video.mutable_display()->set_quarter_turn_count(1);
  EXPECT_THAT(get_reason(), ::testing::HasSubstr("rotated"));
  video.clear_display();
  video.set_avc_decoder_configuration(std::string("\1\x4d\0\x1e\xff\xe1\0\x08", 8) +
                                      vmesh::test::kInterlacedSps);
  EXPECT_THAT(get_reason(), ::testing::HasSubstr("interlaced"));
}

class SourceBandwidthTest : public ::testing::Test {
 protected:
  SourceBandwidthTest() {
    config.mutable_renditions(1)->set_width(1280);
    config.mutable_renditions(1)->set_height(720);
    for (pb::SegmentInfo& info : *live_edge.mutable_window()) {  // A silent, still picture.
      info.set_size(5000);
      info.mutable_media()->set_audio_byte_count(500);
    }
  }

  [[nodiscard]] std::uint64_t get_bandwidth(LogNumber number = kSourceLog) const {
    return create_variant(config, number, live_edge).value_or(Variant()).bandwidth_bps;
  }

  pb::ChannelConfig config = create_config();
  pb::LiveEdge live_edge = create_live_edge({1280, 1280});
  pb::SegmentMedia& media = *live_edge.mutable_window(1)->mutable_media();
  pb::VideoConfig& video = *media.mutable_config()->mutable_video();
};

TEST_F(SourceBandwidthTest, StillPictureRanksAboveEachRenditionThatItFills) {
  EXPECT_EQ(get_bandwidth(2), 4'050'000 + 128'000 + 16'000);
  EXPECT_GT(get_bandwidth(), get_bandwidth(2));
  video.set_width(720);
  video.set_height(1280);
  EXPECT_GT(get_bandwidth(), get_bandwidth(2));
  video.set_width(540);
  video.set_height(960);
  EXPECT_EQ(get_bandwidth(), 540 * 960 * 3 + 128'000 + 16'000);
}

TEST_F(SourceBandwidthTest, CoversTheDeclaredAndTheMeasuredPeakOfTheSession) {
  media.mutable_input_bitrate()->set_declared_video_bps(9'000'000);
  EXPECT_EQ(get_bandwidth(), 9'000'000 + 128'000 + 16'000);
  media.mutable_input_bitrate()->set_peak_bps(10'000'000);
  EXPECT_EQ(get_bandwidth(), 11'000'000);
}

}  // namespace
}  // namespace vmesh::delivery
