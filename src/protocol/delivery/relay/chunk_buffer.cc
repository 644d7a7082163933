#include "delivery/relay/chunk_buffer.h"

#include <string_view>
#include <utility>

namespace vmesh::delivery {

bool ChunkBuffer::add_chunks(const pb::ChunkPush& push) {
  if (push.sequence() != sequence_) {
    if (push.offset() != 0) return false;
    sequence_ = push.sequence();
    payload_.clear();
  }
  if (push.offset() > payload_.size()) return false;
  const std::size_t end_offset = push.offset() + push.payload().size();
  if (end_offset <= payload_.size() || end_offset > kMaxSize) return false;
  payload_.append(push.payload(), payload_.size() - push.offset());
  return true;
}

bool restore_body(pb::Push& push, const PartialSegment& partial) {
  if (push.omitted_size() == 0) return true;
  pb::Segment& segment = *push.mutable_segment();
  const std::string_view rest = segment.body();
  if (segment.info().sequence() != partial.sequence || push.omitted_size() > partial.get_size() ||
      segment.payload_offset() > rest.size()) {
    return false;
  }
  std::string body;
  body.reserve(rest.size() + push.omitted_size());
  body += rest.substr(0, segment.payload_offset());
  const std::size_t end_offset = body.size() + push.omitted_size();
  for (const std::string_view payload : partial.payloads) {
    body += payload.substr(0, end_offset - body.size());
  }
  body += rest.substr(segment.payload_offset());
  segment.set_body(std::move(body));
  return true;
}

void ChunkBuffer::release_through(Sequence sequence) {
  if (sequence_ <= sequence) std::string().swap(payload_);
}

}  // namespace vmesh::delivery
