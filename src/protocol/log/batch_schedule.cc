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
// A session may end at any frame, and its last segment then waits for the encoding of a piece.
constexpr Duration kMaxPieceEncodingTime = 125ms;
constexpr Duration kMinPieceDuration = 200ms;
// A further round adds few packets to a piece of this size, so such pieces are up to half as long.
constexpr double kLargePieceBitCount = 8 * (32 << 10);
// Without an encoder, the last batch delays its segment only by its transfer.
constexpr Duration kIdleLastBatchDuration = 140ms;
// A batch that exceeds three times the rest of its segment by more outlasts the heartbeat interval.
constexpr Duration kMaxBatchExcess = 100ms;

}  // namespace

Duration get_segment_duration(const pb::FrameState& state, std::uint32_t frame_count) {
  using std::chrono::microseconds;
  if (!state.has_media()) return microseconds(1s) * frame_count / std::max(state.fps(), 1U);
  const pb::MediaState& media = state.media();
  return microseconds(1s) * (media.end_time() - media.segment_start_time()) /
         codec::kTicksPerSecond;
}

BatchSchedule::BatchSchedule(const pb::ChannelConfig& config, std::uint32_t fps,
                             Duration max_duration, bool is_ladder_idle)
    : fps_(std::max(fps, 1U)),
      is_ladder_idle_(is_ladder_idle),
      max_frame_count_(std::max<std::uint64_t>(fps_ * max_duration / 1s, 1)) {
  std::uint64_t bitrate_bps = 1;  // The input usually has more than any rendition.
  for (const pb::RenditionConfig& rendition : config.renditions()) {
    if (is_ladder_idle) break;
    bitrate_bps = std::max<std::uint64_t>(bitrate_bps, rendition.bitrate_bps());
    const double load = to_seconds(std::chrono::microseconds(rendition.cpu_us_per_frame())) * fps_;
    configured_load_ = std::clamp(load, configured_load_, kMaxEncoderLoad);
    if (has_decoder(rendition))
      max_frame_count_ = std::min(max_frame_count_, kMaxDecodedFrameCount);
  }
  const Duration piece_duration = std::max(
      kMinPieceDuration, from_seconds(to_seconds(kMaxPieceEncodingTime) / get_encoder_load()));
  const Duration large_piece_duration =
      from_seconds(kLargePieceBitCount / static_cast<double>(bitrate_bps));
  max_piece_duration_ =
      std::min(max_duration, std::clamp(large_piece_duration, piece_duration / 2, piece_duration));
}

double BatchSchedule::get_encoder_load() const {
  return std::min(configured_load_ + kLoadMargin, kMaxEncoderLoad);
}

std::uint64_t BatchSchedule::to_frame_count(Duration duration) const {
  return (std::max(duration, {}) * fps_ + 500ms) / 1s;
}

// In frame intervals after the batch's last frame, with e later frames. The batch has c frames, and
// its last piece n. That piece and the later frames are encoded by load * (n + e), which must not
// exceed e + load. A successor that starts just before the chunk ends at load * (n + c + e), which
// must not exceed e + 2 * load.
std::uint64_t BatchSchedule::compute_batch_size(std::uint64_t remaining_count) const {
  const std::uint64_t max_piece_size = std::max<std::uint64_t>(fps_ * max_piece_duration_ / 1s, 1);
  std::uint64_t size = std::min(max_frame_count_, remaining_count);
  if (is_ladder_idle_) {
    const std::uint64_t last_size = std::max<std::uint64_t>(fps_ * kIdleLastBatchDuration / 1s, 1);
    return remaining_count <= last_size ? size : std::min(size, remaining_count - last_size);
  }
  for (; size > 1; --size) {
    const std::uint64_t piece_size = std::min(size, max_piece_size);
    const auto piece = static_cast<double>(piece_size);
    const auto later = static_cast<double>(remaining_count - size);
    if (size % piece_size == 0 &&
        size <= 3 * (remaining_count - size) + fps_ * kMaxBatchExcess / 1s &&
        get_encoder_load() * (piece + later - 1) <= later &&
        configured_load_ * (piece + static_cast<double>(remaining_count) - 2) <= later) {
      break;
    }
  }
  return size;
}

Duration BatchSchedule::get_end(Duration offset) const {
  const std::uint64_t frame_index = to_frame_count(offset);
  const std::uint64_t segment_frame_count = std::uint64_t{ingest::kSegmentSeconds} * fps_;
  std::uint64_t end_index = frame_index < segment_frame_count ? 0 : frame_index + 1;
  while (end_index <= frame_index) end_index += compute_batch_size(segment_frame_count - end_index);
  return Duration(1s) * static_cast<std::int64_t>(end_index) / fps_;
}

std::uint32_t BatchSchedule::count_remaining_frames(Duration start, Duration end) const {
  const std::uint64_t end_index = to_frame_count(get_end(start));
  return static_cast<std::uint32_t>(end_index - std::min(end_index, to_frame_count(end)));
}

}  // namespace vmesh::log
