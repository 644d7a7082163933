#include "codec/display.h"

#include <cmath>
#include <numbers>

#include "core/error.h"

namespace vmesh::codec {

pb::Display create_orientation(bool is_mirrored, double clockwise_degrees) {
  const long turn_count = std::lround(clockwise_degrees / 90);
  if (std::abs(clockwise_degrees - 90 * static_cast<double>(turn_count)) > 1) {
    throw Error("unsupported_codec",
                "the video is rotated by {:.0f} degrees, expected a multiple of 90",
                std::abs(clockwise_degrees));
  }
  pb::Display display;
  display.set_mirrored(is_mirrored);
  display.set_quarter_turn_count((turn_count % 4 + 4) % 4);
  return display;
}

// The first row of a matrix is the image of the x axis, and the second that of the y axis.
pb::Display parse_display_matrix(const DisplayMatrix& matrix) {
  const bool is_mirrored = 1.0 * matrix[0] * matrix[4] < 1.0 * matrix[1] * matrix[3];
  return create_orientation(is_mirrored,
                            std::atan2(-1.0 * matrix[3], matrix[4]) * 180 / std::numbers::pi);
}

DisplayMatrix create_display_matrix(const pb::Display& display) {
  constexpr std::array<std::int32_t, 4> kCosines = {0x10000, 0, -0x10000, 0};
  const std::int32_t cosine = kCosines.at(display.quarter_turn_count());
  const std::int32_t sine = kCosines.at((display.quarter_turn_count() + 3) % 4);
  const std::int32_t sign = display.mirrored() ? -1 : 1;
  return {sign * cosine, sign * sine, 0, -sine, cosine, 0, 0, 0, 0x40000000};
}

bool is_upright(const pb::Display& display) {
  return !display.mirrored() && display.quarter_turn_count() == 0;
}

DisplaySize get_stretched_size(const pb::VideoConfig& video) {
  const pb::Display& display = video.display();
  const double ratio = display.sample_aspect_height() == 0
                           ? 1
                           : 1.0 * display.sample_aspect_width() / display.sample_aspect_height();
  return {ratio * video.width(), 1.0 * video.height()};
}

DisplaySize get_display_size(const pb::VideoConfig& video) {
  const DisplaySize size = get_stretched_size(video);
  return video.display().quarter_turn_count() % 2 == 0 ? size
                                                       : DisplaySize{size.height, size.width};
}

bool is_transposed(std::string_view name, DisplaySize input) {
  const std::size_t offset = name.find_first_not_of("0123456789");
  return input.height > input.width && offset != std::string_view::npos && name[offset] == 'p';
}

bool is_upscaled(DisplaySize input, DisplaySize canvas) {
  return input.width < canvas.width && input.height < canvas.height;
}

}  // namespace vmesh::codec
