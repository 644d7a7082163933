#pragma once

// The interface between the delivery core and the host's thumbnail decoder.

#include <memory>
#include <string>
#include <vector>

#include "codec/fmp4_reader.h"
#include "proto/segment.pb.h"

namespace vmesh::delivery {

// Asks for a JPEG of the last picture that `samples` yield, cropped to the ratio of `width` to
// `height` and scaled to them.
struct ThumbnailJob {
  int width = 0;  // Even, as is `height`.
  int height = 0;
  // Not empty. They have one video configuration.
  std::vector<std::shared_ptr<const pb::Segment>> segments;
  std::vector<codec::VideoSample> samples;  // Not empty. They point into `segments`.
};

struct ThumbnailResult {
  std::string jpeg;
  std::string error;  // Why `jpeg` is empty.
};

}  // namespace vmesh::delivery
