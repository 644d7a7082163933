#include "ingest/input_meter.h"

#include <algorithm>
#include <cmath>

#include "codec/media_config.h"
#include "core/ingest_protocol.h"
#include "ingest/pacer.h"

namespace vmesh::ingest {
namespace {

constexpr std::size_t kWindowSegmentCount = 4;
// A publisher's clock may be this much slower than the node's without gaining any lag.
constexpr double kMinClockRate = 0.999;

// Returns the duration of the GOP that the frame of `state` follows, or 0 if it starts none.
std::int64_t measure_gop_ms(const pb::FrameState& previous, const pb::FrameState& state) {
  if (!state.has_media()) return std::int64_t{kSegmentSeconds} * 1000;
  if (previous.next_frame_index() == 0 || previous.media().gop_frame_count() == 0 ||
      state.media().gop_frame_count() != 1)
    return 0;
  return (state.media().keyframe_time() - previous.media().keyframe_time()) * 1000 /
         codec::kTicksPerSecond;
}

}  // namespace

void InputMeter::add_frame(const Context& context, const pb::FrameState& previous,
                           pb::FrameState& state, std::size_t byte_count) {
  pb::InputStatus& input = *state.mutable_input();
  const bool is_first = previous.next_frame_index() == 0 || !previous.has_input();
  if (is_first) {
    input.Clear();
    input.set_start_unix_time_ms(context.get_unix_time_ms());
  }
  const Duration duration = std::max(get_frame_duration(previous, state), Duration::zero());
  if (is_first || previous.session_id() != session_id_ ||
      previous.next_frame_index() != next_frame_index_) {
    lag_ = std::chrono::milliseconds(input.lag_ms());
    segments_ = {{}};
  } else {
    const Duration elapsed =
        from_seconds(to_seconds(context.get_time() - frame_time_) * kMinClockRate);
    lag_ = std::max(lag_ + elapsed - duration, Duration::zero());
  }
  frame_time_ = context.get_time();
  session_id_ = state.session_id();
  next_frame_index_ = state.next_frame_index();
  input.set_lag_ms(static_cast<std::uint32_t>(std::min<std::int64_t>(lag_ / 1ms, UINT32_MAX)));
  if (const std::int64_t gop_ms = measure_gop_ms(previous, state); gop_ms > 0)
    input.set_gop_ms(static_cast<std::uint32_t>(gop_ms));
  update_bitrate({byte_count, duration}, state.next_sequence() != previous.next_sequence(), input);
}

// Whole segments have whole GOPs in most streams. The first segment gives a running estimate.
void InputMeter::update_bitrate(Span frame, bool ends_segment, pb::InputStatus& input) {
  segments_.back().byte_count += frame.byte_count;
  segments_.back().duration += frame.duration;
  if (!ends_segment && segments_.size() > 1) return;
  Span window;
  for (const Span& segment : segments_) {
    window.byte_count += segment.byte_count;
    window.duration += segment.duration;
  }
  if (window.duration >= 1ms)
    input.set_bitrate_kbps(static_cast<std::uint32_t>(std::ceil(
        static_cast<double>(window.byte_count) * 8 / 1000 / to_seconds(window.duration))));
  if (!ends_segment) return;
  if (segments_.size() == kWindowSegmentCount) segments_.pop_front();
  segments_.emplace_back();
}

}  // namespace vmesh::ingest
