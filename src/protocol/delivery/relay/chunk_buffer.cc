#include "delivery/relay/chunk_buffer.h"

#include <string_view>
#include <utility>

namespace vmesh::delivery {

namespace {

// Bounds the work per chunk, and the memory of tiny ones.
constexpr std::size_t kMaxBufferCount = 1024;

}  // namespace

bool ChunkBuffer::add_chunks(pb::ChunkPush push) {
  if (push.sequence() != partial_.sequence) {
    if (push.offset() != 0) return false;
    release_through(partial_.sequence);
    partial_.sequence = push.sequence();
  }
  const std::size_t size = partial_.get_size();
  if (push.offset() > size || partial_.payloads.size() >= kMaxBufferCount) return false;
  const std::size_t end_offset = push.offset() + push.payload().size();
  if (end_offset <= size || end_offset > kMaxSize) return false;
  if (!buffers_) partial_.owner = buffers_ = std::make_shared<std::deque<std::string>>();
  // Bytes that the buffer has already would not count toward kMaxSize.
  partial_.payloads.emplace_back(
      buffers_->emplace_back(push.offset() == size ? std::move(*push.mutable_payload())
                                                   : push.payload().substr(size - push.offset())));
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
  if (partial_.sequence > sequence) return;
  partial_ = {partial_.sequence};
  buffers_.reset();
}

}  // namespace vmesh::delivery
