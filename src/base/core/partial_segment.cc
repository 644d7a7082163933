#include "core/partial_segment.h"

#include <algorithm>

namespace vmesh {

std::size_t PartialSegment::get_size() const {
  std::size_t size = 0;
  for (const std::string_view payload : payloads) size += payload.size();
  return size;
}

std::string PartialSegment::copy_from(std::size_t offset) const {
  return share_from(offset).copy_bytes();
}

Payload PartialSegment::share_from(std::size_t offset) const {
  Payload shared(owner);
  for (const std::string_view payload : payloads) {
    const std::size_t skipped_size = std::min(offset, payload.size());
    shared.append_piece(payload.substr(skipped_size));
    offset -= skipped_size;
  }
  return owner ? shared : Payload(shared.copy_bytes());
}

}  // namespace vmesh
