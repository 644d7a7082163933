// An encoder continues from the state of another release.

#include <gmock/gmock.h>

#include "encoding/h264_encoder.h"
#include "proto/transcode.pb.h"
#include "support/media_frames.h"

namespace vmesh::codec {
namespace {

// A segment of one keyframe, in a session without audio.
EncoderJob create_job(std::int64_t time, std::uint64_t discontinuity_sequence) {
  EncoderJob job{.ends_segment = true};
  job.frame = {.frame_index = 1,
               .payload = test::create_video_frame(time, 3000, true).SerializeAsString(),
               .discontinuity_sequence = discontinuity_sequence};
  *job.media.mutable_config() = test::create_media_config();
  job.media.mutable_config()->clear_audio();
  job.media.set_segment_start_time(time);
  job.media.set_frame_time(time);
  job.media.set_end_time(time + 3000);
  return job;
}

pb::MediaConfig get_config(const EncoderOutput& output) {
  return output.segment_media.value_or(pb::SegmentMedia()).config();
}

TEST(EncoderUpgradeTest, StateOfRelease020GetsItsMissingTrackAtTheNextDiscontinuity) {
  pb::H264State state;
  state.set_version(1);
  std::string bytes = state.SerializeAsString();
  std::int64_t time = 0;
  for (const std::uint64_t sequence : {0, 0, 1, 1}) {
    const EncoderOutput output =
        create_h264_encoder({.state = bytes})->encode(create_job(time += 3000, sequence));
    EXPECT_EQ(get_config(output).has_audio(), sequence == 1);
    bytes = output.state;
  }
}

TEST(EncoderUpgradeTest, SuccessorWithOtherParameterSetsKeepsTheInitializationSegment) {
  EncoderParameters parameters{.bitrate_bps = 100'000, .width = 64, .height = 36};
  pb::H264State state;
  ASSERT_TRUE(
      state.ParseFromString(create_h264_encoder(parameters)->encode(create_job(0, 0)).state));
  const std::string own_record = state.avc_decoder_configuration();
  const std::string own_sps = own_record.substr(8, own_record.at(7));
  ++state.mutable_avc_decoder_configuration()->at(11);  // The SPS's level.
  state.clear_configuration_digest();                   // As in a state of release 0.4.0.
  parameters.state = state.SerializeAsString();
  const auto successor = create_h264_encoder(parameters);
  std::int64_t time = 0;
  // The first keyframe under the new record repeats its parameter sets too.
  for (const auto& [sequence, has_sps] : {std::pair(0, true), {0, true}, {1, true}, {1, false}}) {
    const EncoderOutput output = successor->encode(create_job(time += 3000, sequence));
    EXPECT_EQ(get_config(output).video().avc_decoder_configuration(),
              sequence == 0 ? state.avc_decoder_configuration() : own_record);
    EXPECT_EQ(output.payload.find(own_sps), has_sps ? 4 : std::string::npos);
  }
}

}  // namespace
}  // namespace vmesh::codec
