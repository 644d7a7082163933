#include "source/normalizer.h"

#include <utility>

namespace vmesh::source {
namespace {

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

void Normalizer::add_audio(std::string_view bytes, std::optional<Ticks> pts) {
  for (auto& [format, data] : aac_.read_frames(bytes)) {
    if (const auto time = timeline_.map_audio(std::exchange(pts, std::nullopt),
                                              format.frame_sample_count, format.sample_rate)) {
      builder_.add_audio({std::move(format), std::move(data), *time});
    }
  }
}

Error create_codec_error(std::string_view track, std::string_view codec_name) {
  return {"unsupported_codec", "the {} codec is {}, expected {}", track, codec_name,
          track == "video" ? "H.264" : "AAC"};
}

}  // namespace vmesh::source
