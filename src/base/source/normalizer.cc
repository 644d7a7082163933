#include "source/normalizer.h"

#include <utility>

namespace vmesh::source {
namespace {

constexpr std::size_t kMaxAacFrameSize = 8192;
constexpr Ticks kMaxCompositionOffset = 5 * kTicksPerSecond;

}  // namespace

void Normalizer::add_video(std::string_view bytes, std::optional<Ticks> dts,
                           Ticks composition_offset) {
  std::optional<Picture> picture = h264_.read_picture(bytes);
  if (!picture) return;
  if (composition_offset < -kMaxCompositionOffset || composition_offset > kMaxCompositionOffset) {
    composition_offset = 0;
  }
  const Ticks time = timeline_.map_video(dts);
  builder_.add_video(
      {std::move(*picture), time, composition_offset, timeline_.get_frame_duration()});
}

void Normalizer::set_audio_configuration(std::string_view audio_specific_config) {
  // ffmpeg sends an empty configuration first when it copies ADTS audio.
  if (audio_specific_config.empty()) return;
  raw_audio_format_ = parse_audio_specific_config(audio_specific_config);
}

void Normalizer::add_audio(std::string_view bytes, std::optional<Ticks> pts) {
  bool is_adts = false;
  while (const std::optional<AdtsFrame> frame = parse_adts_frame(bytes)) {
    is_adts = true;
    add_aac_frame(frame->format, frame->data, std::exchange(pts, std::nullopt));
  }
  if (!is_adts && raw_audio_format_ && !bytes.empty()) {
    add_aac_frame(*raw_audio_format_, bytes, pts);
  }
}

void Normalizer::add_aac_frame(const AacFormat& format, std::string_view data,
                               std::optional<Ticks> pts) {
  if (data.size() > kMaxAacFrameSize) {
    throw Error("bad_message", "an AAC frame has {} bytes, expected at most {}", data.size(),
                kMaxAacFrameSize);
  }
  if (const auto time = timeline_.map_audio(pts, format.frame_sample_count, format.sample_rate)) {
    builder_.add_audio({format, std::string(data), *time});
  }
}

Error create_codec_error(std::string_view track, std::string_view codec_name) {
  return {"unsupported_codec", "the {} codec is {}, expected {}", track, codec_name,
          track == "video" ? "H.264" : "AAC"};
}

}  // namespace vmesh::source
