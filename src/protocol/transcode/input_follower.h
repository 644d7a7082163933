#pragma once

#include <optional>

#include "proto/log.pb.h"

namespace vmesh::transcode {

// Consumes the frames of a rendition that runs no encoder, and keeps the point at which one would
// start. A whole segment follows that point, so the first viewer waits only for its encoding.
class InputFollower {
 public:
  // `start` is at a segment boundary. `is_on_air` says whether a session is open there.
  InputFollower(pb::Checkpoint start, bool is_on_air);

  // `record` is the next one of the frame log.
  void observe_record(pb::Record record);

  // Has no encoder state.
  [[nodiscard]] const pb::Checkpoint& get_start() const { return start_; }
  [[nodiscard]] bool is_on_air() const { return is_on_air_; }
  // True once a frame of the open session has been observed.
  [[nodiscard]] bool has_frames() const { return has_frames_; }

 private:
  void add_boundary();

  pb::Checkpoint start_;
  std::optional<pb::Checkpoint> next_start_;  // The last boundary, if it follows start_.
  pb::Checkpoint cursor_;                     // After the last record.
  bool is_on_air_;
  bool has_frames_ = false;
};

}  // namespace vmesh::transcode
