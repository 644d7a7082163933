#pragma once

#include <cstdint>

#include "source/sps.h"

namespace vmesh::source {

// Tells whether a missing reference picture can be a B-frame, from the picture order counts. An
// anchor is presented after all previous pictures, and its group is the B-frames that follow it.
class ReferenceTracker {
 public:
  // `order_period` is the modulus of counters.order_count.
  void add_picture(const PictureCounters& counters, std::uint32_t order_period, bool is_anchor,
                   bool is_reference);
  // True if the last group lacks a B-frame, and has fewer reference B-frames than an earlier one.
  [[nodiscard]] bool may_lack_reference_b_frame() const;

 private:
  std::uint32_t anchor_order_count_ = 0;
  std::uint32_t anchor_distance_ = 0;  // From the previous anchor, in order counts.
  std::uint32_t frame_distance_ = 0;   // The greatest common divisor of all distances.
  std::uint32_t b_frame_count_ = 0;
  std::uint32_t reference_count_ = 0;  // Of the group's B-frames.
  std::uint32_t max_reference_count_ = 0;
  bool awaits_second_field_ = false;
};

}  // namespace vmesh::source
