#include "encoding/input_bitrate.h"

#include <algorithm>

#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "core/ingest_protocol.h"
#include "source/declared_bitrate.h"

namespace vmesh::codec {

void read_declared_bitrate(const pb::MediaState& media, const pb::MediaFrame& frame,
                           pb::H264State& state) {
  if (!frame.video().keyframe()) return;
  if (const auto bitrate_bps = source::find_declared_bitrate(
          media.config().video(), frame.video().data(), ingest::kSegmentSeconds)) {
    state.mutable_input_bitrate()->set_declared_video_bps(*bitrate_bps);
  }
}

void measure_input_bitrate(const pb::MediaState& media, bool ends_segment, pb::H264State& state) {
  const std::uint64_t byte_count =
      state.segment_byte_count() + get_total_size(state.video()) + get_total_size(state.audio());
  state.set_segment_byte_count(ends_segment ? 0 : byte_count);
  const std::int64_t duration = media.end_time() - media.segment_start_time();
  if (!ends_segment || duration < kMinMeasuredDuration) return;
  pb::InputBitrate& bitrate = *state.mutable_input_bitrate();
  bitrate.set_peak_bps(std::max(bitrate.peak_bps(), 8 * byte_count * kTicksPerSecond / duration));
}

}  // namespace vmesh::codec
