#pragma once

#include <map>

#include "runtime/context.h"

namespace vmesh::transcode {

// Sends a primary's checkpoint to each standby after every segment, and repeats it until the
// standby answers. A standby ignores checkpoints until it has learned that it is a candidate.
class CheckpointSender {
 public:
  CheckpointSender(Context& context, LogId log_id) : context_(context), log_id_(log_id) {}

  // Sends the committed `checkpoint` to those candidates of `rendition` that are due one.
  void send_checkpoint(const pb::RenditionConfig& rendition, const pb::Checkpoint& checkpoint);
  void handle_reply(const NodeId& standby);

 private:
  struct Standby {
    Throttle throttle;
    bool has_replied = false;  // Since the last checkpoint.
  };

  Context& context_;
  LogId log_id_;
  Sequence next_sequence_ = 0;  // Of the last checkpoint.
  std::map<NodeId, Standby> standbys_;
};

}  // namespace vmesh::transcode
