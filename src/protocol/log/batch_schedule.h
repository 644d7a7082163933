#pragma once

#include <cstdint>

#include "core/time.h"
#include "proto/directory.pb.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Returns the duration of the segment of the last frame, which has `frame_count` frames.
[[nodiscard]] Duration get_segment_duration(const pb::FrameState& state, std::uint32_t frame_count);

// Divides every segment of a channel at the same offsets. The ingest node replicates the frames of
// one batch together, and each primary appends their output as one chunk.
//
// A batch is as long as the slack allows: if its primary fails just before it appends the chunk,
// a successor still reaches the segment's last frame no later than after a failure at that frame.
// Batches therefore shrink to single frames at the end (journal/batch-schedule.md).
class BatchSchedule {
 public:
  BatchSchedule(const pb::ChannelConfig& config, std::uint32_t fps, Duration max_duration);

  // Returns the end of the batch whose frame starts at `offset`. Both are media times from the
  // start of the segment. A frame beyond the usual end of a segment is a batch of its own.
  [[nodiscard]] Duration get_end(Duration offset) const;
  // Returns how many frames follow the one from `start` to `end` in its batch.
  [[nodiscard]] std::uint32_t count_remaining_frames(Duration start, Duration end) const;
  // The schedule assumes that no encoder is busy for a larger share of the time.
  [[nodiscard]] double get_encoder_load() const { return encoder_load_; }

 private:
  [[nodiscard]] std::uint64_t to_frame_count(Duration duration) const;

  std::uint32_t fps_;
  std::uint64_t max_frame_count_;
  double encoder_load_;
};

}  // namespace vmesh::log
