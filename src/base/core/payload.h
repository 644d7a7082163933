#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace vmesh {

// A sequence of immutable bytes in pieces, which one reference-counted owner keeps alive. A copy
// shares the bytes, and may be used on another thread.
class Payload {
 public:
  Payload() = default;
  explicit Payload(std::string bytes);
  // Empty until append_piece.
  explicit Payload(std::shared_ptr<const void> owner) : owner_(std::move(owner)) {}

  // Requires that the owner keeps `piece` alive and unchanged.
  void append_piece(std::string_view piece);

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::span<const std::string_view> get_pieces() const {
    return {pieces_.data(), pieces_.size()};
  }
  [[nodiscard]] std::string copy_bytes() const;

 private:
  std::shared_ptr<const void> owner_;
  boost::container::small_vector<std::string_view, 2> pieces_;  // None is empty.
  std::size_t size_ = 0;
};

}  // namespace vmesh
