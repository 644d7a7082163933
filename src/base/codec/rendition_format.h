#pragma once

// The video that a transcoded H.264 rendition has for an input, known before any is encoded.

#include <cstdint>

#include "proto/directory.pb.h"
#include "proto/media.pb.h"

namespace vmesh::codec {

// For the level and the threads. A session that starts with a still picture may speed up.
inline constexpr double kMinPeakFps = 30;

// Returns the level_idc of an encoder with these parameters.
[[nodiscard]] int select_level(int width, int height, double fps, std::uint64_t bitrate_bps);

// Returns the size of `rendition` for `input`. Its avcC record has only the profile and the level.
[[nodiscard]] pb::VideoConfig predict_output(const pb::VideoConfig& input,
                                             const pb::RenditionConfig& rendition, double fps);

// True if `rendition` enlarges `input`.
[[nodiscard]] bool is_upscaled(const pb::VideoConfig& input, const pb::RenditionConfig& rendition);

// Returns `video` with the sample aspect ratio of its SPS, unless the container gave another.
[[nodiscard]] pb::VideoConfig resolve_aspect_ratio(pb::VideoConfig video);

}  // namespace vmesh::codec
