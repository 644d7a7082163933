#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <string>

#include "core/partial_segment.h"
#include "proto/delivery.pb.h"

namespace vmesh::delivery {

// Inserts the bytes that `push` omits into its body. Returns false if `partial` lacks some.
[[nodiscard]] bool restore_body(pb::Push& push, const PartialSegment& partial);

// The payload of one segment in progress, as far as it has arrived without a gap. Committed chunks
// are the same at every source, so any source may continue it. The bytes are not verified.
class ChunkBuffer {
 public:
  // The rest of a larger payload travels with its segment.
  static constexpr std::size_t kMaxSize = std::size_t{8} << 20;

  // The start of another segment replaces the contents. Returns false if `push` adds nothing.
  bool add_chunks(pb::ChunkPush push);
  // Frees the payload, unless it belongs to a segment after `sequence`.
  void release_through(Sequence sequence);

  // Valid until the next change.
  [[nodiscard]] const PartialSegment& get_partial_segment() const { return partial_; }

 private:
  PartialSegment partial_;
  // The received buffers, which partial_ and the messages that forward them share.
  std::shared_ptr<std::deque<std::string>> buffers_;
};

}  // namespace vmesh::delivery
