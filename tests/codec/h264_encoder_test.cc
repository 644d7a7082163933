#include "encoding/h264_encoder.h"

#include <gmock/gmock.h>

#include "codec/media_config.h"
#include "proto/transcode.pb.h"
#include "source/aac_silence.h"
#include "support/media_frames.h"

namespace vmesh::codec {
namespace {

// A segment of one keyframe that the decoder rejects.
EncoderJob create_job(std::int64_t time) {
  EncoderJob job{.ends_segment = true};
  job.frame = {.frame_index = 1,
               .payload = test::create_video_frame(time, 3000, true).SerializeAsString()};
  *job.media.mutable_config() = test::create_media_config();
  job.media.set_frame_time(time);
  job.media.set_end_time(time + 3000);
  return job;
}

TEST(H264EncoderTest, SuccessorDoesNotDecodeUntilAKeyframeOneSecondAfterAFailure) {
  pb::H264State state;
  state.set_version(1);
  state.set_failure_time(kTicksPerSecond);
  const auto encoder = create_h264_encoder(
      {.bitrate_bps = 100'000, .state = state.SerializeAsString(), .width = 64, .height = 36});
  EncoderJob replay = create_job(kTicksPerSecond);
  replay.replay = true;
  replay.ends_segment = false;
  EXPECT_EQ(encoder->encode(replay).warning, "");

  const EncoderOutput concealed = encoder->encode(create_job(kTicksPerSecond + 3000));
  EXPECT_EQ(concealed.warning, "");
  EXPECT_EQ(concealed.segment_media.value_or(pb::SegmentMedia()).video_frame_count(), 1);
  EXPECT_THAT(encoder->encode(create_job(2 * kTicksPerSecond)).warning,
              ::testing::StartsWith("decoder_error"));
}

TEST(H264EncoderTest, ConvertsALargeTimeOffsetToAudioSamples) {
  constexpr std::int64_t kOffsetSeconds = 4'000'000'000;
  EncoderJob job = create_job(kOffsetSeconds * kTicksPerSecond);
  job.ends_segment = false;
  job.media.set_time_offset(kOffsetSeconds * kTicksPerSecond);
  job.media.mutable_config()->mutable_audio()->set_sample_rate(48'000);
  pb::MediaFrame frame = test::create_video_frame(0, 3000, true);
  frame.add_audio()->set_sample_count(1024);
  job.frame = {.payload = frame.SerializeAsString()};
  pb::H264State state;
  ASSERT_TRUE(state.ParseFromString(create_h264_encoder({})->encode(job).state));
  EXPECT_EQ(state.audio().first_time(), kOffsetSeconds * 48'000);
}

TEST(H264EncoderTest, SilenceForManyGapsKeepsTheCheckpointSmall) {
  EncoderJob job = create_job(0);
  job.ends_segment = false;
  pb::MediaFrame frame = test::create_video_frame(0, 3000, true);
  for (std::int64_t index = 0; index < 1000; ++index) {
    pb::AudioPacket& packet = *frame.add_audio();
    packet.set_pts(index * 9 * 48'000);
    packet.set_sample_count(1024);
  }
  job.frame = {.payload = frame.SerializeAsString()};
  EXPECT_LT(create_h264_encoder({})->encode(job).state.size(), 20'000);
}

// Browsers play the samples back to back, whatever their times.
TEST(H264EncoderTest, SampleCountFollowsTheTimestampsDespiteAnyNumberOfGapsAndOverlaps) {
  for (const std::int64_t step : {-1500, -300, 1, 300, 511, 2700, 2881, 3500}) {
    const auto encoder = create_h264_encoder({});
    std::int64_t sample_count = 0;
    for (std::int64_t index = 0; index < 200; ++index) {
      const std::int64_t pts = index * (8 * 1024 + step);
      const std::int64_t time = pts * kTicksPerSecond / 48'000;
      EncoderJob job = create_job(time);
      job.media.set_segment_start_time(time);
      pb::MediaFrame frame = test::create_video_frame(time, 3000, true);
      for (std::int64_t packet_index = 0; packet_index < 8; ++packet_index) {
        pb::AudioPacket& packet = *frame.add_audio();
        packet.set_data("packet");
        packet.set_pts(pts + 1024 * packet_index);
        packet.set_sample_count(1024);
      }
      job.frame = {.frame_index = 1, .payload = frame.SerializeAsString()};
      const std::string audio = encoder->encode(job).trailing_payload;
      const std::string silence =
          source::create_silent_frame("\x11\x90").value_or(source::AacFrame()).data;
      for (std::size_t offset = 0; offset < audio.size(); sample_count += 1024) {
        offset += audio[offset] == 'p' ? 6 : silence.size();
      }
      ASSERT_NEAR(sample_count, pts + 8192, 512) << "step=" << step << ", index=" << index;
    }
  }
}

}  // namespace
}  // namespace vmesh::codec
