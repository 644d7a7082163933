#pragma once

// Encodes data whose bytes are partly in write-ahead log files already. Pure functions.

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace vmesh::storage {

// The salt of a write-ahead log file. Unlike the file's number, it is never reused.
using FileId = std::uint64_t;

// The `size` bytes at `position` of the data equal those at `offset` of a file.
struct Reference {
  std::uint64_t position = 0;
  std::uint64_t size = 0;
  FileId file_id = 0;
  std::uint64_t offset = 0;
  bool operator==(const Reference&) const = default;
};

// Returns `references`, followed by the bytes of `data` that they do not cover. Requires that they
// ascend and do not overlap.
[[nodiscard]] std::string encode_with_references(std::string_view data,
                                                 std::span<const Reference> references);

// Each throws Error("corrupt_file") if `encoded` is malformed, or exceeds `max_size` when decoded.
[[nodiscard]] std::vector<Reference> parse_references(std::string_view encoded);
// Returns the bytes of a reference, or fewer if its file lacks them.
using ReferenceReader = std::function<std::string(const Reference&)>;
[[nodiscard]] std::string decode_with_references(std::string_view encoded, std::uint64_t max_size,
                                                 const ReferenceReader& read_reference);

}  // namespace vmesh::storage
