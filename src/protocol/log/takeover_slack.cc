#include "log/takeover_slack.h"

#include <algorithm>

#include "core/channel.h"
#include "log/batch_schedule.h"

namespace vmesh::log {
namespace {

constexpr Duration kSegmentDuration = std::chrono::seconds(ingest::kSegmentSeconds);
// A keyframe ends an H.264 segment no earlier than this, unless it restores the alignment.
constexpr Duration kMinSegmentDuration = 1500ms;
// From a segment's last frame to its commit, unless a node is overloaded.
constexpr Duration kMaxCommitDuration = 200ms;
// Per segment. A short one is thus remembered for up to ten segments.
constexpr Duration kDurationRecovery = 50ms;

// Returns the duration of the frames of the segment in progress.
Duration get_segment_progress(const pb::FrameState& state) {
  if (state.segment_frame_count() == 0) return {};
  return get_segment_duration(state, state.segment_frame_count());
}

Duration get_segment_progress(const pb::LogState& state) {
  return state.has_frames() ? get_segment_progress(state.frames())
                            : std::chrono::microseconds(state.checkpoint().segment_duration_us());
}

// The frame log has the load of its most expensive reader.
double get_load(const pb::ChannelConfig& config, LogNumber number, std::uint32_t fps) {
  std::uint32_t cost_us = 0;
  for (LogNumber reader = kSourceLog; reader < get_log_count(config); ++reader) {
    if (number != kFrameLog && number != reader) continue;
    cost_us = std::max(cost_us, get_rendition(config, reader).cpu_us_per_frame());
  }
  return to_seconds(std::chrono::microseconds(cost_us)) * fps;
}

}  // namespace

void TakeoverSlack::observe_input(const pb::ChannelConfig& config, const pb::FrameState& input,
                                  MonotonicTime now) {
  // Viewers wait for each part.
  if (config.low_latency() || !input.open()) due_time_ = kDistantPast;
  if (config.low_latency() || !input.open() || input.next_sequence() < sequence_) return;
  if (input.next_sequence() > sequence_ || due_time_ == kDistantPast) {
    sequence_ = input.next_sequence();
    due_time_ = MonotonicTime::max();
    if (input.has_media()) {
      const Duration last_duration = input_duration_ + Duration(1s) / std::max(input.fps(), 1U);
      expected_duration_ =
          std::clamp(std::min(last_duration, expected_duration_ + kDurationRecovery),
                     kMinSegmentDuration, kSegmentDuration);
    }
  }
  input_duration_ = get_segment_progress(input);
  // The frame that waited least gives the best estimate.
  due_time_ = std::min(due_time_, now + expected_duration_ - input_duration_);
  load_ = is_ladder_idle_ && number_ == kFrameLog ? 0 : get_load(config, number_, input.fps());
}

Duration TakeoverSlack::get_slack(const pb::LogState& sent, const pb::LogState& committed,
                                  MonotonicTime now) const {
  if (sent.checkpoint().paused() && committed.checkpoint().paused()) return kSegmentDuration;
  // Primaries learn of a frame's commit without its writer, but a segment needs a commit record.
  const Sequence finished_sequence =
      sent.has_frames() ? sent.frames().next_sequence() : committed.checkpoint().next_sequence();
  if (due_time_ == kDistantPast || finished_sequence > sequence_) return {};
  if (finished_sequence < sequence_) {
    // Frequent heartbeats cannot save a segment that is late already, and would delay it further.
    const auto segment_count = static_cast<std::int64_t>(sequence_ - finished_sequence);
    return now - (due_time_ - segment_count * expected_duration_) - kMaxCommitDuration;
  }
  const Duration remaining = std::max(expected_duration_ - get_segment_progress(sent), {});
  return due_time_ - now - from_seconds(load_ * to_seconds(remaining));
}

}  // namespace vmesh::log
