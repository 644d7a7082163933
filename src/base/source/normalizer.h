#pragma once

#include <optional>
#include <string_view>

#include "core/error.h"
#include "source/frame_builder.h"

namespace vmesh::source {

// Converts the H.264 and AAC packets of any container to the MediaFrames of one session. See
// src/base/source/README.md. Performs no I/O. Methods throw Error "bad_message",
// "unsupported_codec" or "gop_too_long", after which only finish and pop_frame may be called.
class Normalizer {
 public:
  // The container's timestamps, converted to Ticks, are modulo `wrap_period`.
  explicit Normalizer(Ticks wrap_period) : timeline_(wrap_period) {}

  // See H264Reader for the accepted forms.
  void set_video_configuration(std::string_view bytes) { h264_.set_configuration(bytes); }
  // What the container says. Its values take precedence over the bitstream's.
  void set_display(pb::Display display) { display_ = std::move(display); }
  // The two fields of a frame become one picture.
  void add_video(std::string_view bytes, std::optional<Ticks> dts, Ticks composition_offset);

  // See AacReader for the accepted forms.
  void set_audio_configuration(std::string_view bytes) { aac_.set_configuration(bytes); }
  void add_audio(std::string_view bytes, std::optional<Ticks> pts);

  // Call at the end of the input.
  void finish() { builder_.finish(); }

  [[nodiscard]] std::optional<pb::MediaFrame> pop_frame() { return builder_.pop_frame(); }

 private:
  void flush_field();

  H264Reader h264_;
  AacReader aac_;
  pb::Display display_;
  std::optional<FrameBuilder::Video> first_field_;  // Waits for the second field.
  Timeline timeline_;
  FrameBuilder builder_;
};

// `track` is "video" or "audio".
[[nodiscard]] Error create_codec_error(std::string_view track, std::string_view codec_name);

}  // namespace vmesh::source
