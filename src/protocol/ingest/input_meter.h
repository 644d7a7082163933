#pragma once

#include <cstdint>
#include <deque>

#include "proto/log.pb.h"
#include "runtime/context.h"

namespace vmesh::ingest {

// Measures what one connection appends to the frame log, for operators. The log carries the
// results, so they continue when the session resumes elsewhere. The lag uses only this node's
// monotonic clock.
class InputMeter {
 public:
  // Sets state.input after the frame of `byte_count` bytes that turns `previous` into `state`.
  void add_frame(const Context& context, const pb::FrameState& previous, pb::FrameState& state,
                 std::size_t byte_count);

 private:
  struct Span {
    std::uint64_t byte_count = 0;
    Duration duration{};
  };

  void update_bitrate(Span frame, bool ends_segment, pb::InputStatus& input);

  std::deque<Span> segments_{1};  // The last ones, and the one in progress.
  Duration lag_{};
  // Of the last frame. Another publisher may have written since.
  MonotonicTime frame_time_;
  std::uint64_t session_id_ = 0;
  std::uint64_t next_frame_index_ = 0;
};

}  // namespace vmesh::ingest
