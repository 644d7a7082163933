#pragma once

#include <string>

#include "media/video_scaler.h"

namespace vmesh::media {

// Returns an upright JPEG of `size`, whose width and height are even. It shows the center of
// `picture`, without the padding that a rendition of another shape has. Throws Error.
[[nodiscard]] std::string encode_thumbnail(Picture picture, const pb::Display& display, Size size);

}  // namespace vmesh::media
