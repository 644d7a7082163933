#pragma once

#include <cstdint>

#include "core/time.h"
#include "proto/directory.pb.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Returns the duration of the segment of the last frame, which has `frame_count` frames.
[[nodiscard]] Duration get_segment_duration(const pb::FrameState& state, std::uint32_t frame_count);

// Divides every segment of a channel at the same offsets. Each primary appends the output of one
// batch as one chunk. The ingest node replicates its frames together, or in pieces if it is long.
//
// A batch is as long as the slack allows: it does not delay the segment, and if its primary fails
// just before it appends the chunk, a successor still reaches the segment's last frame no later
// than after a failure at that frame. Batches therefore shrink to single frames at the end
// (journal/batch-schedule.md).
class BatchSchedule {
 public:
  // `is_ladder_idle` is true while no rendition but the source runs.
  BatchSchedule(const pb::ChannelConfig& config, std::uint32_t fps, Duration max_duration,
                bool is_ladder_idle = false);

  // Returns the end of the batch whose frame starts at `offset`. Both are media times from the
  // start of the segment. A frame beyond the usual end of a segment is a batch of its own.
  [[nodiscard]] Duration get_end(Duration offset) const;
  // Returns how many frames follow the one from `start` to `end` in its batch.
  [[nodiscard]] std::uint32_t count_remaining_frames(Duration start, Duration end) const;
  // The schedule assumes that no encoder is busy for a larger share of the time.
  [[nodiscard]] double get_encoder_load() const;
  // The longest piece of a batch that is replicated at once.
  [[nodiscard]] Duration get_max_piece_duration() const { return max_piece_duration_; }

 private:
  [[nodiscard]] std::uint64_t to_frame_count(Duration duration) const;
  // Returns the size of the batch that begins the last `remaining_count` frames of a segment.
  [[nodiscard]] std::uint64_t compute_batch_size(std::uint64_t remaining_count) const;

  std::uint32_t fps_;
  bool is_ladder_idle_;
  std::uint64_t max_frame_count_;
  double configured_load_ = 0;
  Duration max_piece_duration_;
};

}  // namespace vmesh::log
