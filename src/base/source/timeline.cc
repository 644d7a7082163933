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
constexpr Ticks kMaxRoundingError = 3 * kTicksPerMillisecond;
// A smaller deviation from the expected time is jitter.
constexpr Ticks kMinStep = 100 * kTicksPerMillisecond;
// MPEG-TS multiplexers deliver audio up to 0.7 s after the video of the same time.
constexpr Ticks kMaxInterleavingDelay = kTicksPerSecond;
constexpr Ticks kMaxLookahead = 1500 * kTicksPerMillisecond;
constexpr std::size_t kMaxLookaheadCount = 512;
constexpr Ticks kMinCompositionOffset = -5 * kTicksPerSecond;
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

Ticks Timeline::get_duration(const Packet& packet) const {
  return packet.is_video ? frame_duration_
                         : packet.sample_count * kTicksPerSecond / packet.sample_rate;
}

bool Timeline::is_lookahead_full() const {
  Ticks video_duration = 0;
  Ticks audio_duration = 0;
  for (std::size_t index = 1; index < packets_.size(); ++index) {
    (packets_[index].is_video ? video_duration : audio_duration) += get_duration(packets_[index]);
  }
  // At kMaxFrameDuration, the pictures may be seconds apart.
  return packets_.size() > kMaxLookaheadCount ||
         std::max(video_duration, audio_duration) >= kMaxLookahead ||
         (video_duration > 0 && frame_duration_ == codec::kMaxFrameDuration);
}

std::vector<Timeline::Step> Timeline::list_steps(bool is_video) const {
  const Track& track = is_video ? video_ : audio_;
  std::vector<Step> steps;
  Ticks time = track.next_time.value_or(0);
  for (std::size_t index = 0; index < packets_.size(); ++index) {
    const Packet& packet = packets_[index];
    if (packet.is_video != is_video) continue;
    if (packet.timestamp) {
      const Ticks deviation =
          get_deviation(*packet.timestamp, packet.offset.value_or(track.offset), time);
      if (index > 0) steps.push_back({index, time, deviation});
      time += deviation;
    }
    time += get_duration(packet);
  }
  return steps;
}

std::optional<Timeline::Timing> Timeline::pop_timing(bool may_wait) {
  const bool is_video = packets_.front().is_video;
  Track& track = is_video ? video_ : audio_;
  if (is_video && !remove_jump_from_composition_offsets(may_wait)) return std::nullopt;
  const Ticks previous_offset = track.offset;
  const std::optional<Ticks> time = map_timestamp(track, is_video ? audio_ : video_, may_wait);
  if (!time) return std::nullopt;
  if (const Ticks step = *time - track.next_time.value_or(*time); std::abs(step) > kMinStep) {
    track.gap_duration = std::clamp<Ticks>(track.gap_duration + step, 0, kMaxPause);
    if (*time < track.last_time) track.backward_step_time = time;
  }
  const Packet packet = packets_.front();
  packets_.pop_front();
  if (!is_video) return map_audio(packet, *time);
  return map_video(packet, *time, (track.offset - previous_offset) % wrap_period_ != 0);
}

// With B-frames, a jump before the encoder reaches the presentation times a few pictures before
// the decoding times. Returns false to wait for the latter.
bool Timeline::remove_jump_from_composition_offsets(bool may_wait) {
  Ticks& offset = packets_.front().composition_offset;
  const auto remove_jump = [&](Ticks jump, std::size_t packet_count) {
    for (std::size_t index = 0; index < packet_count; ++index) {
      Ticks& value = packets_[index].composition_offset;
      if (jump > 0 ? value > jump / 2 : value < min_composition_offset_) value -= jump;
    }
  };
  const bool has_regular_rate =
      !frame_intervals_.empty() && frame_duration_ < codec::kMaxFrameDuration;
  if (has_regular_rate && (offset > kMaxPause || offset < min_composition_offset_ - kMinStep)) {
    const std::vector<Step> steps = list_steps(true);
    const auto jump = std::ranges::find_if(steps, [&](const Step& step) {
      return offset > 0 ? step.deviation > kMaxPause : step.deviation < -kMinStep;
    });
    if (jump != steps.end()) {
      remove_jump(jump->deviation, jump->index);
    } else if (may_wait) {
      return false;
    } else if (offset > codec::kMaxCompositionOffset) {
      remove_jump(offset - kMaxSkew, packets_.size());  // The pause outlasts the video track.
    }
  }
  if (offset < kMinCompositionOffset || offset > codec::kMaxCompositionOffset) offset = 0;
  return true;
}

std::optional<Ticks> Timeline::map_timestamp(Track& track, const Track& other, bool may_wait) {
  Packet& packet = packets_.front();
  const bool is_joining =
      other.next_time && (!track.next_time || *other.next_time - *track.next_time > kMaxSkew);
  const Ticks expected_time = (is_joining ? other : track).next_time.value_or(0);
  // Only the first AAC frame of a PES packet has a timestamp, however late that packet is.
  if (!packet.timestamp)
    return packet.is_video ? expected_time : track.next_time.value_or(expected_time);
  const Ticks timestamp = *packet.timestamp;
  const auto continue_at = [&](Ticks time) {
    track.offset = (time - timestamp % wrap_period_) % wrap_period_;
    return time;
  };
  if (packet.offset) {
    const Ticks deviation = get_deviation(timestamp, *packet.offset, expected_time);
    if (std::abs(deviation) <= 2 * kMaxPause) return continue_at(expected_time + deviation);
  }
  if (!track.next_time && !other.next_time) return continue_at(expected_time);

  const Ticks time = find_nearest_time(track, other, timestamp, expected_time);
  const Ticks deviation = time - expected_time;
  const bool is_jump = std::abs(deviation) > kMaxPause ||
                       (track.next_time && time < track.last_time - kMaxBackwardStep);
  if (!track.next_time || !other.next_time) return continue_at(is_jump ? expected_time : time);
  const bool passes_other_track = deviation > kMaxBackwardStep &&
                                  time > *other.next_time + kMaxInterleavingDelay &&
                                  expected_time < *other.next_time + kMaxSkew;
  if (!is_jump && !passes_other_track) return continue_at(time);

  const std::vector<Step> steps = list_steps(packet.is_video);
  if (!steps.empty() && !is_joining && std::abs(deviation + steps[0].deviation) < kMinStep) {
    // An outlier, since the next packet steps back. Its presentation time may be correct.
    const Ticks offset = packet.composition_offset + deviation;
    if (std::abs(offset) < std::abs(packet.composition_offset) / 2)
      packet.composition_offset = offset;
    return expected_time;
  }
  if (!is_jump) return steps.empty() && may_wait ? std::nullopt : std::optional(continue_at(time));
  if (is_joining && !packet.is_video) {
    const Ticks own_time =
        *track.next_time + get_deviation(timestamp, track.offset, *track.next_time);
    if (precedes_audio_pause(steps, own_time, may_wait)) return own_time;
  }
  if (const auto aligned_time = align_jumps(other, timestamp, {0, expected_time, deviation})) {
    return continue_at(*aligned_time);
  }
  if (may_wait) return std::nullopt;
  const bool adopts_offset = get_deviation(timestamp, track.offset, time) != 0;
  const bool keeps_time = std::abs(deviation) <= kMaxPause &&
                          !list_steps(!packet.is_video).empty() &&
                          (adopts_offset || restores_synchronization(track, other, time));
  return continue_at(keeps_time ? time : expected_time);
}

// If the other track jumps too, gives both the least offset with which neither overlaps itself, and
// returns the time of `timestamp`.
std::optional<Ticks> Timeline::align_jumps(const Track& other, Ticks timestamp, const Step& jump) {
  const bool is_other_video = !packets_.front().is_video;
  const Ticks offset = jump.expected_time - timestamp % wrap_period_;
  for (const Step& step : list_steps(is_other_video)) {
    Packet& partner = packets_[step.index];
    const Ticks distance = get_deviation(partner.timestamp.value_or(0), offset, jump.expected_time);
    if ((jump.deviation < 0 ? -step.deviation : step.deviation) <= kMinStep ||
        std::abs(distance) > kMaxPause) {
      continue;
    }
    const Ticks overlap = std::max<Ticks>(step.expected_time - jump.expected_time - distance, 0);
    if (overlap > kMaxPause) continue;
    for (std::size_t index = 1; index < step.index; ++index) {
      Packet& packet = packets_[index];
      if (packet.is_video == is_other_video) packet.offset = packet.offset.value_or(other.offset);
    }
    partner.offset = offset + overlap;
    return jump.expected_time + overlap;
  }
  return std::nullopt;
}

// A multiplexer may write the last audio before a pause only after it. True if the packet at `time`
// continues its track, and that track then stops or steps. Otherwise the track's clock has paused.
bool Timeline::precedes_audio_pause(const std::vector<Step>& steps, Ticks time,
                                    bool may_wait) const {
  const Ticks gap = time - audio_.next_time.value_or(0);
  if (gap < -kMinStep || gap > kMaxPause) return false;
  if (std::ranges::any_of(steps, [](const Step& step) { return step.deviation > kMaxSkew; }))
    return true;
  // At kMaxFrameDuration, the lookahead ends at the next picture.
  return !may_wait && frame_duration_ < codec::kMaxFrameDuration &&
         (steps.empty() || steps.back().expected_time - time < kMaxInterleavingDelay / 2);
}

// True if the step of only `track` back to `time` corrects its timestamps, and is no clock jump.
bool Timeline::restores_synchronization(const Track& track, const Track& other, Ticks time) {
  const Ticks expected_time = track.next_time.value_or(0);
  const Ticks other_time = other.next_time.value_or(0);
  return expected_time - time <= track.gap_duration + kMinStep ||
         std::abs(time - other_time) < std::abs(expected_time - other_time) ||
         (other.backward_step_time && std::abs(time - *other.backward_step_time) < kMaxSkew);
}

Timeline::Timing Timeline::map_video(const Packet& packet, Ticks time, bool has_new_offset) {
  const PictureTime input{time, packet.composition_offset};
  min_composition_offset_ = std::min(min_composition_offset_, packet.composition_offset);
  if (video_.next_time) {
    // A real pause reaches the presentation times first, or has audio.
    const Ticks step = time - *video_.next_time;
    const bool follows_pause =
        time <= max_presentation_time_ + kMaxRoundingError ||
        audio_.next_time.value_or(0) - audio_.gap_duration > *video_.next_time + kMaxSkew;
    if (has_new_offset || time < video_.last_time || (step > kMinStep && !follows_pause)) {
      Ticks output_time = retimer_.get_last_time() + frame_duration_;
      if (std::abs(output_time - time) <= kMaxRoundingError) output_time = time;
      retimer_.continue_at(output_time, input, packet.is_keyframe);
    }
    if (time > video_.last_time) add_frame_interval(time - video_.last_time);
  }
  if (packet.is_keyframe || time < video_.last_time) max_presentation_time_ = time;
  max_presentation_time_ = std::max(max_presentation_time_, time + packet.composition_offset);
  video_.last_time = time;
  video_.next_time = time + frame_duration_;
  const PictureTime output = retimer_.map_picture(input, packet.is_keyframe);
  return {.time = output.time,
          .composition_offset = output.composition_offset,
          .follows_jump = has_new_offset};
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

Timeline::Timing Timeline::map_audio(const Packet& packet, Ticks mapped_time) {
  const auto get_end_time = [&] {
    return audio_start_time_ + audio_sample_count_ * kTicksPerSecond / audio_sample_rate_;
  };
  Ticks time = audio_.next_time ? get_end_time() : mapped_time;
  // A keyframe has waited for the first packet of a new format, so later ones absorb an overlap.
  if (mapped_time < time - kMaxAudioDrift - (packet.changes_format ? kMaxBackwardStep : 0)) {
    audio_.last_time = mapped_time;
    audio_.next_time = mapped_time + get_duration(packet);
    return {.is_dropped = true};
  }
  const bool has_gap = mapped_time > time + kMaxAudioDrift;
  if (has_gap) time = mapped_time;
  if (has_gap || packet.sample_rate != audio_sample_rate_) {
    audio_start_time_ = time;
    audio_sample_count_ = 0;
    audio_sample_rate_ = packet.sample_rate;
  }
  audio_sample_count_ += packet.sample_count;
  audio_.last_time = time;
  audio_.next_time = get_end_time();
  return {time};
}

}  // namespace vmesh::source
