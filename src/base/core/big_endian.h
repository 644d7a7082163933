#pragma once

// Big-endian and bit-level access to untrusted bytes. A read past the end throws
// Error("bad_message") that names `subject`, which must outlive the reader.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "core/error.h"

namespace vmesh {

class ByteReader {
 public:
  ByteReader(std::string_view bytes, std::string_view subject) : rest_(bytes), subject_(subject) {}

  std::string_view read_bytes(std::size_t size) {
    if (size > rest_.size()) {
      throw Error("bad_message", "{} is truncated: {} bytes remain, expected {}", subject_,
                  rest_.size(), size);
    }
    const std::string_view bytes = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return bytes;
  }

  // Requires size <= 4.
  std::uint32_t read_integer(std::size_t size) {
    std::uint32_t value = 0;
    for (const char byte : read_bytes(size)) value = value << 8U | static_cast<std::uint8_t>(byte);
    return value;
  }

  [[nodiscard]] std::string_view get_rest() const { return rest_; }

 private:
  std::string_view rest_;
  std::string_view subject_;
};

class BitReader {
 public:
  BitReader(std::string_view bytes, std::string_view subject) : bytes_(bytes, subject) {}

  // Requires count <= 32.
  std::uint32_t read_bits(unsigned count) {
    for (; buffered_count_ < count; buffered_count_ += 8) {
      buffer_ = buffer_ << 8U | bytes_.read_integer(1);
    }
    buffered_count_ -= count;
    return static_cast<std::uint32_t>(buffer_ >> buffered_count_ & ((1ULL << count) - 1));
  }
  bool read_flag() { return read_bits(1) != 0; }

  [[nodiscard]] std::size_t get_remaining_bit_count() const {
    return 8 * bytes_.get_rest().size() + buffered_count_;
  }

 private:
  ByteReader bytes_;
  std::uint64_t buffer_ = 0;
  unsigned buffered_count_ = 0;
};

// Writes the low `size` bytes of `value`. Returns their end.
inline char* store_big_endian(char* output, std::uint64_t value, std::size_t size) {
  while (size-- > 0) *output++ = static_cast<char>(value >> (8 * size));
  return output;
}

// Appends the low `size` bytes of `value`.
inline void append_big_endian(std::string& output, std::uint64_t value, std::size_t size) {
  while (size-- > 0) output.push_back(static_cast<char>(value >> (8 * size)));
}

}  // namespace vmesh
