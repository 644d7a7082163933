#pragma once

#include <deque>
#include <optional>
#include <string>

#include "proto/media.pb.h"
#include "source/aac.h"
#include "source/h264_reader.h"
#include "source/timeline.h"

namespace vmesh::source {

// Returns the session's time of a frame that FrameBuilder has made.
[[nodiscard]] Ticks get_frame_time(const pb::MediaFrame& frame);

// Interleaves timed packets into MediaFrames, and decides which tracks the session has. A track is
// present from its first packet, whatever the container declares. Output starts once both tracks
// have packets, or one has had them for a second. While the video pauses, hold frames carry the
// audio.
class FrameBuilder {
 public:
  struct Video {
    Picture picture;
    pb::Display display;
    Ticks time = 0;
    Ticks composition_offset = 0;
    Ticks duration = 0;
  };
  struct Audio {
    AacFormat format;
    std::string data;
    Ticks time = 0;
  };

  // Throws Error("gop_too_long") after 20 s of pictures at none of which decoding can start.
  void add_video(Video video);
  // Notes a picture that cannot be decoded. Without audio, hold frames then follow such pictures.
  void skip_video(Ticks time);
  void add_audio(Audio audio);
  // Releases the packets that wait for the other track.
  void finish();

  [[nodiscard]] std::optional<pb::MediaFrame> pop_frame();
  // The packets' times minus the frames'.
  [[nodiscard]] Ticks get_origin() const { return origin_; }

 private:
  enum class Mode : std::uint8_t { kStarting, kVideo, kAudioOnly };

  [[nodiscard]] bool accept_picture(Video& video);
  void try_start(bool is_finished);
  void enter_mode(Mode mode, Ticks time);
  [[nodiscard]] Ticks get_pending_audio_duration() const;
  void emit_video_frame(Video video);
  void emit_hold_frames(Ticks end_time);
  void emit_audio_frames();
  // Moves the pending audio before `end_time` to a new frame, up to a change of its format.
  pb::MediaFrame& emit_frame(Ticks duration, Ticks end_time);
  void append_audio(pb::MediaFrame& frame, Audio audio);

  // Times are the input's, and origin_ is subtracted from the output's.
  Mode mode_ = Mode::kStarting;
  std::deque<Video> pending_video_;  // Only in Mode::kStarting.
  std::deque<Audio> pending_audio_;
  std::deque<pb::MediaFrame> frames_;

  std::optional<Ticks> last_video_time_;     // Including dropped packets.
  std::optional<Ticks> keyframe_wait_time_;  // Of the first picture dropped before a keyframe.
  // Set from a start at a recovery point to the next one. Earlier pictures lack their references.
  std::optional<Ticks> min_presentation_time_;

  Ticks origin_ = 0;
  Ticks start_time_ = 0;  // Of the first frame. Earlier audio is dropped.
  Ticks frame_time_ = 0;  // Of the last frame.
  Ticks frame_duration_ = 0;
  Ticks max_presentation_time_ = 0;  // Since the last keyframe.
  bool is_holding_ = false;
  PictureRetimer retimer_;  // For pictures that arrive after the hold frames of their time.
  pb::MediaConfig config_;
  std::optional<AacFormat> audio_format_;  // As in config_.
  std::optional<std::int64_t> next_audio_pts_;
};

}  // namespace vmesh::source
