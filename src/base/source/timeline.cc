#include "source/timeline.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace vmesh::source {
namespace {

constexpr Ticks kMaxBackwardStep = 250 * kTicksPerMillisecond;
constexpr Ticks kMaxAudioDrift = 60 * kTicksPerMillisecond;
// A multiple of 3, over which the millisecond rounding of 24, 30 and 60 fps cancels.
constexpr std::size_t kIntervalWindowSize = 30;

}  // namespace

// Returns how far `timestamp + offset` is after `expected_time`, within half a wrap period.
Ticks Timeline::get_deviation(Ticks timestamp, Ticks offset, Ticks expected_time) const {
  const Ticks deviation = (timestamp % wrap_period_ + offset - expected_time) % wrap_period_;
  if (std::abs(deviation) <= wrap_period_ / 2) return deviation;
  return deviation < 0 ? deviation + wrap_period_ : deviation - wrap_period_;
}

Ticks Timeline::map_timestamp(Track& track, const Track& other,
                              std::optional<Ticks> timestamp) const {
  const bool is_joining =
      other.next_time && (!track.next_time || *other.next_time - *track.next_time > kMaxGap);
  const Ticks expected_time = (is_joining ? other : track).next_time.value_or(0);
  if (!timestamp) return expected_time;
  Ticks deviation = get_deviation(*timestamp, track.offset, expected_time);
  if (other.next_time) {
    const Ticks shared_deviation = get_deviation(*timestamp, other.offset, expected_time);
    if (!track.next_time || std::abs(shared_deviation) < std::abs(deviation)) {
      deviation = shared_deviation;
    }
  }
  if (deviation > kMaxGap || deviation < -(is_joining ? kMaxGap : kMaxBackwardStep)) deviation = 0;
  track.offset = (expected_time + deviation - *timestamp % wrap_period_) % wrap_period_;
  return expected_time + deviation;
}

Ticks Timeline::map_video(std::optional<Ticks> dts) {
  Ticks time = map_timestamp(video_, audio_, dts);
  if (last_video_time_) {
    if (time > *last_video_time_) add_frame_interval(time - *last_video_time_);
    time = std::max(time, *last_video_time_ + kTicksPerMillisecond);
  }
  last_video_time_ = time;
  video_.next_time = time + frame_duration_;
  return time;
}

// The estimate is the mean of the intervals near the median, so a dropped frame does not affect it.
void Timeline::add_frame_interval(Ticks interval) {
  if (interval > kMaxGap) return;
  frame_intervals_.push_back(std::max(interval, kTicksPerMillisecond));
  if (frame_intervals_.size() > kIntervalWindowSize) frame_intervals_.pop_front();
  std::vector<Ticks> intervals(frame_intervals_.begin(), frame_intervals_.end());
  std::ranges::sort(intervals);
  const Ticks median = intervals[(intervals.size() - 1) / 2];
  std::erase_if(intervals, [&](Ticks value) { return std::abs(value - median) > median / 4; });
  Ticks sum = 0;
  for (const Ticks value : intervals) sum += value;
  frame_duration_ = sum / std::ssize(intervals);
}

std::optional<Ticks> Timeline::map_audio(std::optional<Ticks> pts, std::uint32_t sample_count,
                                         std::uint32_t sample_rate) {
  const Ticks mapped_time = map_timestamp(audio_, video_, pts);
  Ticks time = audio_.next_time.value_or(mapped_time);
  if (mapped_time < time - kMaxAudioDrift) return std::nullopt;
  const bool has_gap = mapped_time > time + kMaxAudioDrift;
  if (has_gap) time = mapped_time;
  if (has_gap || sample_rate != audio_sample_rate_) {
    audio_start_time_ = time;
    audio_sample_count_ = 0;
    audio_sample_rate_ = sample_rate;
  }
  audio_sample_count_ += sample_count;
  audio_.next_time = audio_start_time_ + audio_sample_count_ * kTicksPerSecond / sample_rate;
  return time;
}

}  // namespace vmesh::source
