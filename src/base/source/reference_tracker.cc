#include "source/reference_tracker.h"

#include <algorithm>
#include <numeric>

namespace vmesh::source {

void ReferenceTracker::add_picture(const PictureCounters& counters, std::uint32_t order_period,
                                   bool is_anchor, bool is_reference) {
  awaits_second_field_ = counters.field && !awaits_second_field_;
  if (counters.field && !awaits_second_field_) return;
  const std::uint32_t distance = (counters.order_count - anchor_order_count_) % order_period;
  frame_distance_ = std::gcd(frame_distance_, std::gcd(distance, order_period));
  if (is_anchor) {
    anchor_order_count_ = counters.order_count;
    anchor_distance_ = distance;
    b_frame_count_ = reference_count_ = 0;
    return;
  }
  ++b_frame_count_;
  if (is_reference) max_reference_count_ = std::max(max_reference_count_, ++reference_count_);
}

bool ReferenceTracker::may_lack_reference_b_frame() const {
  // A group with a reference B-frame has at least two B-frames.
  return reference_count_ < max_reference_count_ &&
         anchor_distance_ > (std::max(b_frame_count_, 1U) + 1) * frame_distance_;
}

}  // namespace vmesh::source
