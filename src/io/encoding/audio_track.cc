#include "encoding/audio_track.h"

#include <cstdlib>

#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "codec/placeholder_tracks.h"
#include "source/aac_silence.h"

namespace vmesh::codec {
namespace {

// MPEG-TS multiplexers deliver audio up to 0.7 s after the video of the same time.
constexpr std::int64_t kMaxAudioLag = kTicksPerSecond;
// Players skip a shorter hole at a discontinuity.
constexpr std::int64_t kMinHoleDuration = kTicksPerSecond / 10;
// Checkpoints list the samples of the segment in progress. A longer gap is a timestamp jump.
constexpr std::int64_t kMaxSampleCount = 2048;

}  // namespace

AudioTrack::AudioTrack(const pb::MediaState& media, pb::H264State& state, std::string& payload)
    : media_(media),
      state_(state),
      payload_(payload),
      config_(media.config().has_audio() ? media.config().audio()
                                         : create_placeholder_audio_config()) {}

// In two parts, because ticks * sample_rate can overflow.
std::int64_t AudioTrack::to_samples(std::int64_t ticks) const {
  const auto [seconds, rest] = std::div(ticks, kTicksPerSecond);
  return seconds * config_.sample_rate() + rest * config_.sample_rate() / kTicksPerSecond;
}

// Returns nothing before the first sample after a discontinuity.
std::optional<std::int64_t> AudioTrack::find_end_time() const {
  const pb::SampleTable& table = state_.audio();
  if (!table.sizes().empty()) return table.last_time() + *table.durations().rbegin();
  return state_.has_audio_end_time() ? std::optional(state_.audio_end_time()) : std::nullopt;
}

void AudioTrack::add_frame(const pb::MediaFrame& frame) {
  if (!frame.audio().empty()) state_.set_audio_arrival_time(media_.frame_time());
  const std::int64_t max_start_time =
      to_samples(media_.segment_start_time() + media_.reorder_delay() + kMaxFrameDuration);
  for (const pb::AudioPacket& packet : frame.audio()) {
    const std::int64_t time = packet.pts() + to_samples(media_.time_offset());
    const std::optional<std::int64_t> end_time = find_end_time();
    if (end_time && time + packet.sample_count() / 2 < *end_time) continue;
    if (end_time || time > max_start_time) add_silence(time);
    // Browsers play the samples back to back, so holes of under half a frame would add up.
    const std::int64_t next_time = find_end_time().value_or(time);
    add_packet(time - next_time <= packet.sample_count() / 2 ? next_time : time, packet.data(),
               packet.sample_count());
  }
}

void AudioTrack::finish_fragment() {
  const std::int64_t video_end_time = to_samples(media_.end_time() + media_.reorder_delay());
  // Audio that reaches the last decoding time was only cut off together with the video.
  const std::int64_t min_end_time =
      std::min(to_samples(media_.frame_time()), video_end_time - to_samples(kMinHoleDuration));
  if (!media_.config().has_audio()) {
    add_silence(video_end_time);
  } else if (media_.ends_audio() && find_end_time().value_or(0) < min_end_time) {
    // If a timed-out session is continued after all, its late audio must not be dropped.
    if (const auto end_time = find_end_time()) state_.set_audio_end_time(*end_time);
    return add_silence(video_end_time);
  } else if (media_.frame_time() - state_.audio_arrival_time() > kMaxAudioLag) {
    add_silence(to_samples(media_.end_time() - kMaxAudioLag));
  }
  if (const auto end_time = find_end_time()) state_.set_audio_end_time(*end_time);
}

// Adds the number of frames that ends nearest to `end_time`.
void AudioTrack::add_silence(std::int64_t end_time) {
  std::int64_t time =
      find_end_time().value_or(to_samples(media_.segment_start_time() + media_.reorder_delay()));
  if (end_time <= time) return;
  const std::optional<source::AacFrame> frame =
      source::create_silent_frame(config_.audio_specific_config());
  if (!frame) return;
  const std::uint32_t count = frame->format.frame_sample_count;
  if (state_.audio().sizes_size() + (end_time - time) / count > kMaxSampleCount) return;
  for (; time + count / 2 < end_time; time += count) add_packet(time, frame->data, count);
}

void AudioTrack::add_packet(std::int64_t time, const std::string& data,
                            std::uint32_t sample_count) {
  add_sample(*state_.mutable_audio(), time, data.size(), sample_count);
  payload_ += data;
}

}  // namespace vmesh::codec
