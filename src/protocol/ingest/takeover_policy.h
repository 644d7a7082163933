#pragma once

#include <deque>
#include <optional>

#include "ingest/frame_buffer.h"
#include "ingest/stream_position.h"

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
  TakeoverPolicy(const FrameBuffer& buffer, MonotonicTime now)
      : buffer_(buffer), progress_time_(now) {}

  // The log has gained a frame or a session.
  void handle_progress(const pb::FrameState& state, MonotonicTime now);
  // The buffer has gained a frame.
  void handle_frame(MonotonicTime now);

  // True if the log at `state` has stalled while this publisher received frames.
  [[nodiscard]] bool should_take_over(const pb::FrameState& state, bool is_lease_vacant) const;
  // True if the buffer has the log's bitstream, and later frames of it.
  [[nodiscard]] bool can_continue(const pb::FrameState& state) const;
  // Returns nothing while the publisher must wait for a keyframe.
  [[nodiscard]] std::optional<Entry> find_entry(const pb::FrameState& state) const;

 private:
  [[nodiscard]] std::optional<std::uint64_t> find_last_picture(const pb::FrameState& state) const;
  // The time over which frames have arrived since the log's last progress.
  [[nodiscard]] Duration get_stall_duration() const;

  const FrameBuffer& buffer_;
  MonotonicTime progress_time_;
  // Recent digests of the log that the buffer lacks. A publisher that receives one is only late.
  std::deque<std::uint64_t> missing_digests_;
};

}  // namespace vmesh::ingest
