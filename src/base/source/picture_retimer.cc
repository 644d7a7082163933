#include "source/picture_retimer.h"

#include <algorithm>

#include "codec/media_config.h"

namespace vmesh::source {

using codec::kTicksPerMillisecond;

void PictureRetimer::continue_at(Ticks output_time, PictureTime next, bool is_keyframe) {
  const Ticks overlap = max_presentation_time_ - output_time - next.composition_offset;
  if (is_keyframe) {
    output_time += std::clamp<Ticks>(overlap + kTicksPerMillisecond, 0, codec::kTicksPerSecond);
  }
  delay_ = output_time - next.time;
  if (is_keyframe || overlap <= 0) delay_ = std::max<Ticks>(delay_, 0);
  full_delay_end_time_ = std::max(next.time, max_presentation_time_ - delay_);
}

Ticks PictureRetimer::map_time(Ticks time) const {
  if (time <= full_delay_end_time_) return time + delay_;
  return time + std::max<Ticks>(delay_ - (time - full_delay_end_time_) * 3 / 4, 0);
}

PictureTime PictureRetimer::map_picture(PictureTime picture, bool is_keyframe) {
  Ticks time = map_time(picture.time);
  const Ticks offset = std::min(map_time(picture.time + picture.composition_offset) - time,
                                codec::kMaxCompositionOffset);
  if (last_time_) time = std::max(time, *last_time_ + kTicksPerMillisecond);
  last_time_ = time;
  if (is_keyframe || time + offset > max_presentation_time_) max_presentation_time_ = time + offset;
  return {time, offset};
}

}  // namespace vmesh::source
