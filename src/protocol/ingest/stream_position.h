#pragma once

// Finds and continues one H.264 bitstream across connections, whose times may differ by a constant
// and whose frames may group the audio differently.

#include <string>

#include "proto/log.pb.h"

namespace vmesh::ingest {

[[nodiscard]] std::uint32_t compute_audio_digest(const pb::AudioPacket& packet);

// Moves `position` past `frame`, which parse_media_frame has returned.
void advance_position(pb::StreamPosition& position, const pb::MediaFrame& frame);

// Rewrites a publisher's frames so that they continue the frame log's session.
class Splicer {
 public:
  // `position` is the publisher's at the same picture as `state`. Relative to the pictures, the
  // log's audio is `audio_drift` ticks later than the publisher's.
  Splicer(const pb::StreamPosition& position, const pb::FrameState& state,
          std::int64_t audio_drift);

  // The publisher's time of the log's last frame.
  [[nodiscard]] std::int64_t get_end_time() const { return end_.frame_time() - time_shift_; }
  // Takes a position of the publisher.
  [[nodiscard]] bool has_new_audio(const pb::StreamPosition& position) const;

  // Shifts the times of `frame`, which ends at `position`, and removes the audio that the log has.
  void rewrite_frame(pb::MediaFrame& frame, const pb::StreamPosition& position) const;

 private:
  [[nodiscard]] std::int64_t shift_pts(std::int64_t pts, std::uint32_t sample_rate) const;
  [[nodiscard]] bool is_after_log_audio(std::int64_t shifted_pts, std::uint32_t sample_rate) const;

  pb::StreamPosition end_;  // Of the log.
  std::string audio_specific_config_;
  std::int64_t time_shift_;
  std::int64_t sample_correction_ = 0;  // Undoes audio drift and the rounding to milliseconds.
};

}  // namespace vmesh::ingest
