#pragma once

// The geometry in which a decoded picture is shown.

#include <array>
#include <cstdint>
#include <string_view>

#include "proto/media.pb.h"

namespace vmesh::codec {

// ISO/IEC 14496-12, 6.2.2. libavformat has the same layout.
using DisplayMatrix = std::array<std::int32_t, 9>;

struct DisplaySize {
  double width = 0;
  double height = 0;
};

// Throws Error("unsupported_codec") unless `clockwise_degrees` is a multiple of 90.
[[nodiscard]] pb::Display create_orientation(bool is_mirrored, double clockwise_degrees);
// Throws like create_orientation.
[[nodiscard]] pb::Display parse_display_matrix(const DisplayMatrix& matrix);
[[nodiscard]] DisplayMatrix create_display_matrix(const pb::Display& display);

[[nodiscard]] bool is_upright(const pb::Display& display);
// Returns the size in square pixels before the rotation. Only the width is stretched.
[[nodiscard]] DisplaySize get_stretched_size(const pb::VideoConfig& video);
// Returns the size in square pixels after the rotation.
[[nodiscard]] DisplaySize get_display_size(const pb::VideoConfig& video);

// True if the rendition `name` swaps its width and height for `input`. One such as "720p" does for
// a portrait picture, and one such as "1280x720" never does.
[[nodiscard]] bool is_transposed(std::string_view name, DisplaySize input);
// True if `input` must be enlarged to fit `canvas`.
[[nodiscard]] bool is_upscaled(DisplaySize input, DisplaySize canvas);

}  // namespace vmesh::codec
