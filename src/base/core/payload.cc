#include "core/payload.h"

namespace vmesh {

Payload::Payload(std::string bytes) {
  auto owner = std::make_shared<const std::string>(std::move(bytes));
  append_piece(*owner);
  owner_ = std::move(owner);
}

void Payload::append_piece(std::string_view piece) {
  if (piece.empty()) return;
  pieces_.push_back(piece);
  size_ += piece.size();
}

std::string Payload::copy_bytes() const {
  std::string bytes;
  bytes.reserve(size_);
  for (const std::string_view piece : pieces_) bytes += piece;
  return bytes;
}

}  // namespace vmesh
