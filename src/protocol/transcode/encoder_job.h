#pragma once

// Turns the records of a frame log into encoder jobs. Pure functions.

#include <cstdint>
#include <optional>

#include "codec/encoder.h"
#include "proto/log.pb.h"

namespace vmesh::transcode {

// What a primary remembers about an input record while the encoder works on it.
struct PendingJob {
  pb::Checkpoint checkpoint;  // After the record. Its encoder_state is not current.
  std::size_t payload_size = 0;
  bool runs_encoder = false;
  bool has_frame = false;
  bool begins_session = false;
  bool is_replay = false;   // The record precedes the checkpoint, and only restores the decoder.
  bool ends_batch = false;  // A chunk ends here, even if no segment or part does.
  std::optional<std::uint32_t> segment_duration_us;  // Set if the record ends a segment.
  std::optional<std::uint32_t> part_duration_us;     // Set if it ends a part.
  std::optional<pb::SegmentCues> cues;  // Of that segment, if its broadcast has had any.
};

struct Job {
  PendingJob pending;
  codec::EncoderJob input;
};

// True if a later frame may belong to the GOP in progress.
[[nodiscard]] bool may_continue(const pb::FrameState& input);
[[nodiscard]] bool is_keyframe(const pb::Record& record);

// Returns the job of the record that follows `checkpoint`, and advances that. Does not set
// ends_batch.
[[nodiscard]] Job create_job(pb::Record record, pb::Checkpoint& checkpoint, LogNumber log_number,
                             bool has_parts);
// Requires a record with a frame.
[[nodiscard]] Job create_replay_job(pb::Record record, Sequence sequence);

}  // namespace vmesh::transcode
