#include "ingest/stream_position.h"

#include <algorithm>
#include <cmath>

#include "codec/media_config.h"
#include "core/digest.h"

namespace vmesh::ingest {
namespace {

using codec::kTicksPerSecond;

// The rest is an optional extension, which MP4 and FLV carry and ADTS does not.
std::string_view get_base_config(const std::string& audio_specific_config) {
  return std::string_view(audio_specific_config).substr(0, 2);
}

}  // namespace

std::uint32_t compute_audio_digest(const pb::AudioPacket& packet) {
  return static_cast<std::uint32_t>(compute_hash(packet.data(), 0));
}

void advance_position(pb::StreamPosition& position, const pb::MediaFrame& frame) {
  const pb::MediaConfig& config = frame.config();
  if (frame.has_config()) position.set_audio_sample_rate(config.audio().sample_rate());
  if (!frame.audio().empty()) {
    const pb::AudioPacket& last = *frame.audio().rbegin();
    position.set_audio_end_pts(last.pts() + last.sample_count());
    position.set_audio_sample_count(last.sample_count());
    position.set_audio_digest(compute_audio_digest(last));
  }
  if (frame.has_hold_time()) return position.set_frame_time(frame.hold_time());

  const pb::VideoPacket& video = frame.video();
  std::uint64_t seed = position.digest();
  if (!frame.has_video() || video.keyframe() || video.recovery_point()) seed = 0;
  if (frame.has_config())
    seed = compute_hash(get_base_config(config.audio().audio_specific_config()), seed);
  if (frame.has_video()) {
    position.set_digest(compute_hash(video.data(), seed));
    position.set_frame_time(video.dts());
  } else if (!frame.audio().empty() && position.audio_sample_rate() != 0) {
    position.set_digest(compute_hash(frame.audio(0).data(), seed));
    position.set_frame_time(frame.audio(0).pts() * kTicksPerSecond / position.audio_sample_rate());
  }
  position.set_picture_time(position.frame_time());
}

Splicer::Splicer(const pb::StreamPosition& position, const pb::FrameState& state,
                 std::int64_t audio_drift)
    : end_(state.stream_position()),
      audio_specific_config_(state.media().config().audio().audio_specific_config()),
      time_shift_(end_.picture_time() - position.picture_time()) {
  if (end_.audio_sample_count() == 0 || position.audio_sample_count() == 0) return;
  sample_correction_ = audio_drift * end_.audio_sample_rate() / kTicksPerSecond;
  const std::int64_t distance =
      end_.audio_end_pts() - shift_pts(position.audio_end_pts(), end_.audio_sample_rate());
  sample_correction_ +=
      std::llround(std::remainder(static_cast<double>(distance), end_.audio_sample_count()));
}

std::int64_t Splicer::shift_pts(std::int64_t pts, std::uint32_t sample_rate) const {
  return pts + std::llround(static_cast<double>(time_shift_) * sample_rate / kTicksPerSecond) +
         sample_correction_;
}

bool Splicer::is_after_log_audio(std::int64_t shifted_pts, std::uint32_t sample_rate) const {
  if (end_.audio_sample_count() == 0 || end_.audio_sample_rate() == 0) return true;
  return shifted_pts >= end_.audio_end_pts() * sample_rate / end_.audio_sample_rate();
}

bool Splicer::has_new_audio(const pb::StreamPosition& position) const {
  const std::uint32_t rate = position.audio_sample_rate();
  return position.audio_sample_count() != 0 && rate == end_.audio_sample_rate() &&
         is_after_log_audio(
             shift_pts(position.audio_end_pts() - position.audio_sample_count(), rate), rate);
}

void Splicer::rewrite_frame(pb::MediaFrame& frame, const pb::StreamPosition& position) const {
  if (frame.has_video()) frame.mutable_video()->set_dts(frame.video().dts() + time_shift_);
  if (frame.has_hold_time()) frame.set_hold_time(frame.hold_time() + time_shift_);
  if (frame.config().has_audio() &&
      get_base_config(frame.config().audio().audio_specific_config()) ==
          get_base_config(audio_specific_config_)) {
    frame.mutable_config()->mutable_audio()->set_audio_specific_config(audio_specific_config_);
  }
  const std::uint32_t rate = position.audio_sample_rate();
  auto& audio = *frame.mutable_audio();
  for (pb::AudioPacket& packet : audio) packet.set_pts(shift_pts(packet.pts(), rate));
  audio.erase(audio.begin(), std::ranges::find_if(audio, [&](const pb::AudioPacket& packet) {
                return is_after_log_audio(packet.pts(), rate);
              }));
}

}  // namespace vmesh::ingest
