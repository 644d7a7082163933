#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "proto/media.pb.h"

namespace vmesh::source {

// Returns the highest video bitrate that the encoder's rate control allows over `duration_s`.
// Encoders state that in the HRD parameters of the SPS, and x264 in its first `keyframe`.
[[nodiscard]] std::optional<std::uint64_t> find_declared_bitrate(const pb::VideoConfig& video,
                                                                 std::string_view keyframe,
                                                                 double duration_s);

}  // namespace vmesh::source
