#include "client/reorder_tracker.h"

#include <algorithm>

#include "codec/media_config.h"

namespace vmesh::client {
namespace {

// Covers timestamps in milliseconds.
constexpr std::int64_t kMaxRoundingError = 3 * codec::kTicksPerMillisecond;
// A longer group counts as complete, so that a low frame rate never looks like a silent publisher.
constexpr std::int64_t kMaxGroupDuration = codec::kTicksPerSecond;

}  // namespace

void ReorderTracker::add_frame(const pb::MediaFrame& frame) {
  ++frame_count_;
  if (!frame.has_video()) {
    grouped_count_ = frame_count_;
    return;
  }
  const pb::VideoPacket& video = frame.video();
  const std::int64_t presentation_time = video.dts() + video.composition_offset();
  if (video.keyframe() || !max_presentation_time_ || presentation_time > *max_presentation_time_) {
    grouped_count_ = frame_count_ - 1;
    max_presentation_time_ = presentation_time;
  }
  // The delay is least at a group's last frame.
  const std::int64_t delay = *max_presentation_time_ - video.dts();
  if (!min_delay_ || delay < *min_delay_ || (video.keyframe() && !video.recovery_point())) {
    min_delay_ = delay;
  }
  const std::int64_t remaining = delay - *min_delay_;
  if (remaining <= kMaxRoundingError || remaining > kMaxGroupDuration)
    grouped_count_ = frame_count_;
}

}  // namespace vmesh::client
