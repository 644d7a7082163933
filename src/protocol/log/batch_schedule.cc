#include "log/batch_schedule.h"

#include <algorithm>

#include "codec/media_config.h"
#include "core/ingest_protocol.h"
#include "core/rendition_cost.h"

namespace vmesh::log {
namespace {

// Covers the transfer of a batch, and an encoder that is somewhat slower than its configured cost.
constexpr double kLoadMargin = 0.1;
// Above this, a segment would have more than 15 batches at 30 frames/s. Such an encoder asks for
// single frames if it delays a segment.
constexpr double kMaxEncoderLoad = 2.0 / 3;
// A rendition can run a batch ahead of another, whose pictures wait in their shared decoder's
// cache.
constexpr std::uint64_t kMaxDecodedFrameCount = 12;

}  // namespace

Duration get_segment_duration(const pb::FrameState& state, std::uint32_t frame_count) {
  using std::chrono::microseconds;
  if (!state.has_media()) return microseconds(1s) * frame_count / std::max(state.fps(), 1U);
  const pb::MediaState& media = state.media();
  return microseconds(1s) * (media.end_time() - media.segment_start_time()) /
         codec::kTicksPerSecond;
}

BatchSchedule::BatchSchedule(const pb::ChannelConfig& config, std::uint32_t fps,
                             Duration max_duration)
    : fps_(std::max(fps, 1U)),
      max_frame_count_(std::max<std::uint64_t>(fps_ * max_duration / 1s, 1)),
      encoder_load_(kLoadMargin) {
  for (const pb::RenditionConfig& rendition : config.renditions()) {
    const double load = to_seconds(std::chrono::microseconds(rendition.cpu_us_per_frame())) * fps_;
    encoder_load_ = std::clamp(load + kLoadMargin, encoder_load_, kMaxEncoderLoad);
    if (has_decoder(rendition))
      max_frame_count_ = std::min(max_frame_count_, kMaxDecodedFrameCount);
  }
}

std::uint64_t BatchSchedule::to_frame_count(Duration duration) const {
  return (std::max(duration, {}) * fps_ + 500ms) / 1s;
}

// In frame intervals: a batch of n of the last m frames is appended at n - 1 + load * n, and its
// replay with the rest takes load * m. For a single last frame, the sum is m - 1 + 2 * load.
Duration BatchSchedule::get_end(Duration offset) const {
  const std::uint64_t frame_index = to_frame_count(offset);
  const std::uint64_t segment_frame_count = std::uint64_t{ingest::kSegmentSeconds} * fps_;
  std::uint64_t end_index = frame_index < segment_frame_count ? 0 : frame_index + 1;
  while (end_index <= frame_index) {
    const auto remaining_count = static_cast<double>(segment_frame_count - end_index);
    const double count =
        (remaining_count * (1 - encoder_load_) + 2 * encoder_load_) / (1 + encoder_load_);
    end_index += std::clamp<std::uint64_t>(static_cast<std::uint64_t>(count), 1, max_frame_count_);
  }
  return Duration(1s) * static_cast<std::int64_t>(end_index) / fps_;
}

std::uint32_t BatchSchedule::count_remaining_frames(Duration start, Duration end) const {
  const std::uint64_t end_index = to_frame_count(get_end(start));
  return static_cast<std::uint32_t>(end_index - std::min(end_index, to_frame_count(end)));
}

}  // namespace vmesh::log
