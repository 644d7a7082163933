#pragma once

#include <deque>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "core/error.h"
#include "source/frame_builder.h"
#include "source/signal_queue.h"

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
  // The slices of a picture, and the two fields of a frame, become one packet.
  void add_video(std::string_view bytes, std::optional<Ticks> dts, Ticks composition_offset);
  // Replaces a picture whose references were lost. Its time keeps the session alive.
  void skip_video(Ticks dts);
  // Pictures were lost. The next recovery point becomes a keyframe.
  void mark_video_loss() { h264_.mark_loss(); }
  // The next keyframe starts another source. It waits for its audio, which may have a new format.
  void mark_splice() { follows_splice_ = true; }

  // See AacReader for the accepted forms.
  void set_audio_configuration(std::string_view bytes) { aac_.set_configuration(bytes); }
  void add_audio(std::string_view bytes, std::optional<Ticks> pts);

  // Takes the SCTE-35 sections and ID3 tags that precede the next packet.
  [[nodiscard]] SignalQueue& get_signals() { return signals_; }

  // Call at the end of the input.
  void finish();

  // Labels the following packets, for find_held_position.
  void set_input_position(std::uint64_t position) { input_position_ = position; }
  // Returns the label of the oldest packet that waits for later ones.
  [[nodiscard]] std::optional<std::uint64_t> find_held_position() const;

  [[nodiscard]] std::optional<pb::MediaFrame> pop_frame();

 private:
  using Media = std::variant<FrameBuilder::Video, FrameBuilder::Audio>;
  struct HeldPacket {
    Media media;
    std::uint64_t input_position = 0;
    std::size_t byte_count = 0;
    bool is_open = false;                          // A further slice or field may belong to it.
    std::optional<Ticks> awaited_audio_timestamp;  // Set while a splice's keyframe waits.
  };

  // Returns false if `picture` starts a new frame.
  [[nodiscard]] bool extend_open_picture(const Picture& picture);
  // Returns the timestamp of the audio for which `picture` must wait.
  [[nodiscard]] std::optional<Ticks> find_splice_timestamp(const Picture& picture,
                                                           std::optional<Ticks> dts,
                                                           Ticks composition_offset);
  void hold_packet(HeldPacket packet, const Timeline::Packet& timestamps);
  [[nodiscard]] std::vector<Media> take_timed_packets(bool is_finished);
  void release_packets(bool is_finished);

  H264Reader h264_;
  AacReader aac_;
  pb::Display display_;
  std::deque<HeldPacket> held_packets_;  // One for each packet in timeline_.
  std::size_t held_byte_count_ = 0;
  std::uint64_t input_position_ = 0;
  AacFormat audio_format_;                // Of the last released packet.
  std::optional<Ticks> audio_timestamp_;  // Of the last packet.
  std::string video_configuration_;       // Of the last keyframe.
  bool follows_splice_ = false;
  bool has_keyframe_ = false;
  std::uint64_t sliceless_packet_count_ = 0;
  bool splits_access_units_ = false;  // The sender has sent a packet without a slice.
  bool splits_pictures_ = false;      // The sender has spread a picture over several packets.
  Timeline timeline_;
  FrameBuilder builder_;
  SignalQueue signals_;
};

// `track` is "video" or "audio".
[[nodiscard]] Error create_codec_error(std::string_view track, std::string_view codec_name);

}  // namespace vmesh::source
