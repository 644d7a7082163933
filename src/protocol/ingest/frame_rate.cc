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

}  // namespace

void update_frame_rate(pb::FrameState& state, std::int64_t interval, std::int64_t duration) {
  double mean = state.mean_frame_interval();
  if (state.next_frame_index() == 0 || mean == 0) {
    mean = std::max<double>(duration, kMinFirstInterval);
  } else {
    const double frame_count = std::min({kWindowDuration / mean, kMaxWindowFrameCount,
                                         static_cast<double>(state.next_frame_index() + 1)});
    mean += (std::clamp<double>(interval, 1, codec::kMaxFrameDuration) - mean) /
            std::max(frame_count, 1.0);
  }
  state.set_mean_frame_interval(static_cast<float>(mean));
  const bool ends_burst = 2 * static_cast<double>(interval) < mean;
  if (duration > kMaxJitteredDuration && !ends_burst) mean = std::max<double>(mean, duration);
  state.set_fps(std::clamp<std::int64_t>(std::lround(kTicksPerSecond / mean), 1, kMaxFps));
}

}  // namespace vmesh::ingest
