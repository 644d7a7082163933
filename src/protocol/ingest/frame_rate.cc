#include "ingest/frame_rate.h"

#include <algorithm>
#include <cmath>

#include "codec/media_config.h"
#include "core/ingest_protocol.h"

namespace vmesh::ingest {
namespace {

constexpr double kTicksPerSecond = codec::kTicksPerSecond;
constexpr double kWindowDuration = kTicksPerSecond / 2;
constexpr double kMaxWindowFrameCount = 32;
// One duration is no evidence of a higher rate.
constexpr double kMinFirstInterval = kTicksPerSecond / 60;
// A longer frame lowers the rate at once, because an overestimate pauses renditions.
constexpr std::int64_t kMaxJitteredDuration = codec::kTicksPerSecond / 10;
// Shorter intervals are those of a queue that its sender stamped with the send time.
constexpr double kMinInterval = kTicksPerSecond / (2 * kMaxFps);
constexpr double kBurstWindowFrameCount = 64;
constexpr double kMaxGap = 10 * kTicksPerSecond;
// Regular frames use up a gap that no burst follows, and count as at most this much longer.
constexpr double kMaxIntervalRatio = 1.25;
constexpr double kGapDecay = 0.9;
// Assumed for a session that begins within a burst.
constexpr double kDefaultInterval = kTicksPerSecond / 30;
constexpr double kDefaultGap = 2 * kTicksPerSecond;

// A gap may be a stall, whose pictures follow in a burst. Returns `interval` with the gap spread
// over that burst. Hold frames keep the cadence, but their pictures may follow too.
double spread_gap(pb::FrameState& state, double interval, bool is_hold_frame) {
  const double mean = state.mean_frame_interval();
  double total = interval + state.unassigned_gap();
  double gap = 0;
  if (is_hold_frame) {
    gap = std::min(total, kMaxGap);
    total = interval + gap;
  } else if (interval < mean) {
    gap = std::max(total - mean, 0.0);
  } else if (interval > kMaxJitteredDuration) {
    gap = std::min(interval - mean, kMaxGap);
  } else {
    gap = kGapDecay * state.unassigned_gap();
    total = std::min(total, kMaxIntervalRatio * interval + gap);
  }
  state.set_unassigned_gap(static_cast<float>(gap));
  return total - gap;
}

}  // namespace

void update_frame_rate(pb::FrameState& state, std::int64_t interval, std::int64_t duration,
                       bool is_hold_frame) {
  double mean = state.mean_frame_interval();
  if (state.next_frame_index() == 0 || mean == 0) {
    const bool is_burst = static_cast<double>(duration) < kMinInterval;
    mean = std::max<double>(duration, is_burst ? kDefaultInterval : kMinFirstInterval);
    state.set_unassigned_gap(is_burst ? kDefaultGap : 0);
  } else {
    const double sample = std::max<double>(interval, 1);
    const bool is_regular = sample >= kMinInterval && sample <= kMaxJitteredDuration;
    const double frame_count =
        std::min(is_regular ? std::min(kWindowDuration / mean, kMaxWindowFrameCount)
                            : kBurstWindowFrameCount,
                 static_cast<double>(state.next_frame_index() + 1));
    mean += (std::min<double>(spread_gap(state, sample, is_hold_frame), codec::kMaxFrameDuration) -
             mean) /
            std::max(frame_count, 1.0);
  }
  state.set_mean_frame_interval(static_cast<float>(mean));
  const bool ends_burst = 2 * static_cast<double>(interval) < mean;
  if (duration > kMaxJitteredDuration && !ends_burst) mean = std::max<double>(mean, duration);
  state.set_fps(std::clamp<std::int64_t>(std::lround(kTicksPerSecond / mean), 1, kMaxFps));
}

}  // namespace vmesh::ingest
