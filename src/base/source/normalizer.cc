#include "source/normalizer.h"

#include <utility>

#include "codec/display.h"

namespace vmesh::source {
namespace {

constexpr Ticks kMinCompositionOffset = -5 * kTicksPerSecond;

}  // namespace

void Normalizer::add_video(std::string_view bytes, std::optional<Ticks> dts,
                           Ticks composition_offset) {
  std::optional<Picture> picture = h264_.read_picture(bytes);
  if (!picture) return;
  if (const std::optional<Field> first = first_field_ ? first_field_->picture.field : std::nullopt;
      first && picture->field == Field{first->frame_number, !first->is_bottom}) {
    first_field_->picture.data += picture->data;
    return flush_field();
  }
  flush_field();
  if (composition_offset < kMinCompositionOffset ||
      composition_offset > codec::kMaxCompositionOffset) {
    composition_offset = 0;
  }
  const Ticks time = timeline_.map_video(dts);
  pb::Display display = display_;
  if (picture->orientation && codec::is_upright(display)) display.MergeFrom(*picture->orientation);
  FrameBuilder::Video video{std::move(*picture), std::move(display), time, composition_offset,
                            timeline_.get_frame_duration()};
  if (!video.picture.field) return builder_.add_video(std::move(video));
  first_field_ = std::move(video);
}

void Normalizer::flush_field() {
  if (auto video = std::exchange(first_field_, std::nullopt)) builder_.add_video(std::move(*video));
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
