#pragma once

// Reads the fragments that fmp4.h writes, and no other fragmented MP4.

#include <cstdint>
#include <string_view>
#include <vector>

namespace vmesh::codec {

struct VideoSample {
  std::string_view data;
  std::int64_t presentation_time = 0;  // In 90 kHz ticks.
  bool is_keyframe = false;
};

// Returns the samples in decoding order. They point into `segment`. Throws Error("bad_message").
[[nodiscard]] std::vector<VideoSample> read_video_samples(std::string_view segment);

}  // namespace vmesh::codec
