#pragma once

#include <cstdint>
#include <optional>

#include "proto/media.pb.h"

namespace vmesh::client {

// Divides frames in decoding order into groups: a picture, and the B-frames that are shown before
// it.
class ReorderTracker {
 public:
  void add_frame(const pb::MediaFrame& frame);
  // The number of frames in complete groups.
  [[nodiscard]] std::uint64_t get_grouped_count() const { return grouped_count_; }

 private:
  std::uint64_t frame_count_ = 0;
  std::uint64_t grouped_count_ = 0;
  std::optional<std::int64_t> max_presentation_time_;  // Since the last keyframe.
  std::optional<std::int64_t> min_delay_;              // Of that time over the decoding time.
};

}  // namespace vmesh::client
