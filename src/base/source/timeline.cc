#include "source/timeline.h"

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace vmesh::source {
namespace {

// No session survives a longer pause of both tracks, so a longer step is a timestamp jump.
constexpr Ticks kMaxPause = 10 * kTicksPerSecond;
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

// Returns the time of `timestamp` with the offset of either track, whichever is nearer.
Ticks Timeline::find_nearest_time(const Track& track, const Track& other, Ticks timestamp,
                                  Ticks expected_time) const {
  const Ticks deviation = get_deviation(timestamp, track.offset, expected_time);
  const Ticks shared_deviation = get_deviation(timestamp, other.offset, expected_time);
  const bool is_shared =
      other.next_time && (!track.next_time || std::abs(shared_deviation) < std::abs(deviation));
  return expected_time + (is_shared ? shared_deviation : deviation);
}

Ticks Timeline::map_timestamp(Track& track, const Track& other,
                              std::optional<Ticks> timestamp) const {
  const bool is_joining =
      other.next_time && (!track.next_time || *other.next_time - *track.next_time > kMaxSkew);
  const Ticks expected_time = (is_joining ? other : track).next_time.value_or(0);
  Ticks time = expected_time;
  if (timestamp) {
    if (track.next_time || other.next_time) {
      time = find_nearest_time(track, other, *timestamp, expected_time);
    }
    const Ticks min_time =
        track.next_time ? track.last_time - kMaxBackwardStep : expected_time - kMaxPause;
    if (time < std::max(min_time, expected_time - kMaxPause) || time > expected_time + kMaxPause) {
      time = expected_time;
    }
    track.offset = (time - *timestamp % wrap_period_) % wrap_period_;
  }
  return time;
}

Ticks Timeline::map_video(std::optional<Ticks> dts) {
  Ticks time = map_timestamp(video_, audio_, dts);
  if (video_.next_time) {
    if (time > video_.last_time) add_frame_interval(time - video_.last_time);
    time = std::max(time, video_.last_time + kTicksPerMillisecond);
  }
  video_.last_time = time;
  video_.next_time = time + frame_duration_;
  return time;
}

// The estimate is the mean of the intervals near the median, so a dropped frame does not affect it.
// It follows a rising frame rate at once, since a long estimate ends a segment too early.
void Timeline::add_frame_interval(Ticks interval) {
  if (interval < frame_duration_ / 2) frame_intervals_.clear();
  frame_intervals_.push_back(std::clamp(interval, kTicksPerMillisecond, codec::kMaxFrameDuration));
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
  audio_.last_time = time;
  audio_.next_time = audio_start_time_ + audio_sample_count_ * kTicksPerSecond / sample_rate;
  return time;
}

}  // namespace vmesh::source
