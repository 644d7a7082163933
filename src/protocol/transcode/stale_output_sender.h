#pragma once

#include <string>

#include "log/writer.h"

namespace vmesh::transcode {

// Implements the zombie_primary defect of test builds: it offers the segments of a deposed primary
// to every delivery node.
class StaleOutputSender {
 public:
  StaleOutputSender(Context& context, LogId log_id) : context_(context), log_id_(log_id) {}

  // `checkpoint` follows `chunk`.
  void add_chunk(const pb::Chunk& chunk, const pb::Checkpoint& checkpoint,
                 const log::Writer& writer);

 private:
  Context& context_;
  LogId log_id_;
  std::string segment_body_;
};

}  // namespace vmesh::transcode
