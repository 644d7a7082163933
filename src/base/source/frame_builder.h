#pragma once

#include <deque>
#include <optional>
#include <string>

#include "proto/media.pb.h"
#include "source/aac.h"
#include "source/h264_reader.h"
#include "source/timeline.h"

namespace vmesh::source {

// Interleaves timed packets into MediaFrames, and decides which tracks the session has. A track is
// present while it has packets, whatever the container declares. Output starts once both tracks
// have packets, or one has had them for a second. While there is video, tracks and their
// configurations change only at a keyframe.
class FrameBuilder {
 public:
  struct Video {
    Picture picture;
    Ticks time = 0;
    Ticks composition_offset = 0;
    Ticks duration = 0;
  };
  struct Audio {
    AacFormat format;
    std::string data;
    Ticks time = 0;
  };

  // Throws Error("gop_too_long") after 20 s of pictures without a usable keyframe.
  void add_video(Video video);
  void add_audio(Audio audio);
  // Releases the packets that wait for the other track to start.
  void finish();

  [[nodiscard]] std::optional<pb::MediaFrame> pop_frame();

 private:
  enum class Mode : std::uint8_t { kStarting, kVideo, kAudioOnly };

  void await_keyframe(Ticks time);
  void try_start(bool is_finished);
  void enter_mode(Mode mode, Ticks time);
  void emit_video_frame(Video video);
  void emit_audio_frames();
  void select_audio_format(std::optional<AacFormat> format, Ticks time);
  void append_audio(pb::MediaFrame& frame, Audio audio);
  void describe_audio(pb::MediaConfig& config) const;

  Mode mode_ = Mode::kStarting;
  std::deque<Video> pending_video_;  // Only in Mode::kStarting.
  std::deque<Audio> pending_audio_;
  std::deque<pb::MediaFrame> frames_;

  std::optional<Ticks> last_video_time_;  // Of input, including dropped packets.
  std::optional<Ticks> last_audio_time_;
  std::optional<Ticks> keyframe_wait_time_;  // Of the first picture dropped before a keyframe.
  AacFormat input_audio_format_;

  Ticks origin_ = 0;                       // The input time of output time 0.
  Ticks end_time_ = 0;                     // The output time at which the last frame ends.
  std::optional<AacFormat> audio_format_;  // As in the last MediaConfig.
  Ticks audio_start_time_ = 0;             // Earlier audio precedes that MediaConfig.
  std::optional<std::int64_t> next_audio_pts_;
};

}  // namespace vmesh::source
