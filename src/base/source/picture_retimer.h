#pragma once

#include <cstdint>
#include <optional>

namespace vmesh::source {

using Ticks = std::int64_t;  // At 90 kHz.

struct PictureTime {
  Ticks time = 0;  // Of decoding.
  Ticks composition_offset = 0;
};

// Makes decoding times rise across a step in the input's times, and keeps the presentation order:
// one monotonic function maps the decoding and the presentation times after the step.
class PictureRetimer {
 public:
  // Decodes `next`, the first picture after a step, at `output_time`. A resulting delay then
  // shrinks to 0 at four times the frame rate. An advance applies only to outstanding B-frames.
  void continue_at(Ticks output_time, PictureTime next, bool is_keyframe);
  // The resulting time is at least 1 ms after the previous one.
  [[nodiscard]] PictureTime map_picture(PictureTime picture, bool is_keyframe);

  [[nodiscard]] Ticks get_last_time() const { return last_time_.value_or(0); }

 private:
  [[nodiscard]] Ticks map_time(Ticks time) const;

  Ticks delay_ = 0;
  Ticks full_delay_end_time_ = 0;  // An input time.
  std::optional<Ticks> last_time_;
  Ticks max_presentation_time_ = 0;  // Since the last keyframe.
};

}  // namespace vmesh::source
