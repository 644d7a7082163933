#include "transcode/part_cutter.h"

#include <algorithm>

#include "codec/media_config.h"
#include "core/ingest_protocol.h"
#include "core/parts.h"

namespace vmesh::transcode {
namespace {

using std::chrono::microseconds;

constexpr microseconds kMinPartDuration = kPartTarget * 85 / 100;
constexpr microseconds kMinFinalPartDuration = 1ms;

microseconds get_frame_duration(const pb::FrameState& input) {
  if (!input.has_media()) return microseconds(1s) / input.fps();
  return microseconds(1s) * (input.media().end_time() - input.media().frame_time()) /
         codec::kTicksPerSecond;
}

// At a low frame rate, the reorder delay of B-frames exceeds a part. Early in a segment, a part
// could then only repeat a picture, so it waits while enough frames remain for the other parts.
bool awaits_reordered_picture(const pb::PartPosition& position, const pb::FrameState& input,
                              microseconds segment_elapsed) {
  constexpr microseconds kSegmentDuration = std::chrono::seconds(ingest::kSegmentSeconds);
  const pb::MediaState& media = input.media();
  if (!media.awaits_picture()) return false;
  const microseconds duration = get_frame_duration(input);
  const microseconds delay = microseconds(1s) * media.reorder_delay() / codec::kTicksPerSecond;
  return duration > kPartTarget / 4 && delay > 0us &&
         segment_elapsed - delay < position.count() * duration + duration / 2 &&
         (kSegmentDuration - segment_elapsed + duration / 2) / duration * kPartTarget >=
             kSegmentDuration - microseconds(position.duration_us());
}

}  // namespace

std::optional<std::uint32_t> cut_part(pb::PartPosition& position, const pb::Record& record,
                                      std::uint32_t elapsed_us) {
  const pb::FrameState& input = record.state().frames();
  const microseconds elapsed = microseconds(elapsed_us) - microseconds(position.duration_us());
  if (input.segment_frame_count() == 0) {
    position.Clear();
    return std::clamp(elapsed, kMinFinalPartDuration, kPartTarget).count();
  }
  if (!record.has_frame() || input.media().is_segment_complete() || elapsed <= 0us ||
      elapsed + get_frame_duration(input) <= kPartTarget ||
      awaits_reordered_picture(position, input, microseconds(elapsed_us))) {
    return std::nullopt;
  }
  const std::uint32_t duration_us = std::clamp(elapsed, kMinPartDuration, kPartTarget).count();
  position.set_count(position.count() + 1);
  position.set_duration_us(position.duration_us() + duration_us);
  return duration_us;
}

}  // namespace vmesh::transcode
