#pragma once

#include <optional>

#include "ingest/frame_buffer.h"
#include "ingest/stream_position.h"
#include "log/position_history.h"

namespace vmesh::ingest {

// Where a publisher's frames enter the frame log.
struct Entry {
  std::uint64_t frame_index = 0;   // The publisher's.
  std::optional<Splicer> splicer;  // Set if the frames continue the log's bitstream.
};

// Decides whether a waiting publisher takes over, and from which of its frames. It takes over only
// with frames that the log lacks, so a pause of the common source switches nothing.
class TakeoverPolicy {
 public:
  // The frames before `min_index` are already saved.
  TakeoverPolicy(const FrameBuffer& buffer, std::uint64_t min_index, MonotonicTime now)
      : buffer_(buffer), min_index_(min_index), progress_time_(now) {}

  // The log has gained a frame or a session.
  void handle_progress(const pb::FrameState& state, MonotonicTime now);
  // The buffer has gained a frame.
  void handle_frame(MonotonicTime now);
  void handle_history(const pb::TailReply& reply, MonotonicTime now);
  // Compares the buffer with the log, which handle_frame does only at intervals.
  void align_streams(MonotonicTime now);

  // True if the publisher carries the log's bitstream, however early or late.
  [[nodiscard]] bool has_same_bitstream() const { return time_offset_.has_value(); }
  // True if it does, and has not yet reached the time of the log's last picture.
  [[nodiscard]] bool is_late() const;
  // Returns the publisher's index of the last picture of `state`.
  [[nodiscard]] std::optional<std::uint64_t> find_last_picture(const pb::FrameState& state) const;

  // True if the log at `state` has stalled while this publisher received frames.
  [[nodiscard]] bool should_take_over(const pb::FrameState& state, bool is_lease_vacant) const;
  // True if the buffer has the log's bitstream, and later frames of it.
  [[nodiscard]] bool can_continue(const pb::FrameState& state) const;
  // Returns nothing while the publisher must wait for a keyframe.
  [[nodiscard]] std::optional<Entry> find_entry(const pb::FrameState& state) const;

 private:
  [[nodiscard]] std::optional<std::int64_t> find_time_offset(MonotonicTime now) const;
  [[nodiscard]] bool matches_log(std::int64_t time_offset) const;
  // Returns the drift at the log's newest audio packet that the buffer has, or 0.
  [[nodiscard]] std::int64_t measure_audio_drift() const;
  // The time over which frames have arrived since the log's last progress.
  [[nodiscard]] Duration get_stall_duration() const;

  const FrameBuffer& buffer_;
  std::uint64_t min_index_;
  MonotonicTime progress_time_;
  log::PositionHistory history_;
  // From the publisher's times to the channel's timeline. Empty for another bitstream.
  std::optional<std::int64_t> time_offset_;
  MonotonicTime first_match_time_;
  MonotonicTime last_match_time_;
  Throttle alignment_throttle_;
};

}  // namespace vmesh::ingest
