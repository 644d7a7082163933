#pragma once

#include <string>

#include "proto/media.pb.h"

namespace vmesh::test {

// High profile at level 3.1 without parameter sets, and AAC-LC at 48 kHz in stereo.
inline pb::MediaConfig create_media_config(std::uint32_t width = 1280) {
  pb::MediaConfig config;
  config.mutable_video()->set_avc_decoder_configuration(std::string("\x01\x64\0\x1f\xff\xe0\0", 7));
  config.mutable_video()->set_width(width);
  config.mutable_video()->set_height(720);
  config.mutable_audio()->set_audio_specific_config("\x11\x90");
  config.mutable_audio()->set_sample_rate(48000);
  config.mutable_audio()->set_channel_count(2);
  return config;
}

// The packet is well-formed, but no decoder accepts it.
inline pb::MediaFrame create_video_frame(std::int64_t dts, std::uint32_t duration, bool keyframe) {
  pb::MediaFrame frame;
  if (keyframe) *frame.mutable_config() = create_media_config();
  frame.mutable_video()->set_data(std::string("\0\0\0\1\x65", 5));
  frame.mutable_video()->set_dts(dts);
  frame.mutable_video()->set_keyframe(keyframe);
  frame.set_duration(duration);
  return frame;
}

}  // namespace vmesh::test
