#include "storage/references.h"

#include "core/error.h"
#include "core/little_endian.h"

namespace vmesh::storage {
namespace {

constexpr std::size_t kCountSize = 4;
constexpr std::size_t kReferenceSize = 24;

}  // namespace

std::string encode_with_references(std::string_view data, std::span<const Reference> references) {
  std::string encoded;
  append_little_endian(encoded, static_cast<std::uint32_t>(references.size()));
  for (const Reference& reference : references) {
    append_little_endian(encoded, static_cast<std::uint32_t>(reference.position));
    append_little_endian(encoded, static_cast<std::uint32_t>(reference.size));
    append_little_endian(encoded, reference.file_id);
    append_little_endian(encoded, reference.offset);
  }
  std::size_t position = 0;
  for (const Reference& reference : references) {
    encoded += data.substr(position, reference.position - position);
    position = reference.position + reference.size;
  }
  encoded += data.substr(position);
  return encoded;
}

std::vector<Reference> parse_references(std::string_view encoded) {
  if (encoded.size() < kCountSize || (encoded.size() - kCountSize) / kReferenceSize <
                                         load_little_endian<std::uint32_t>(encoded, 0)) {
    throw Error("corrupt_file", "the list of references exceeds size={}", encoded.size());
  }
  std::vector<Reference> references(load_little_endian<std::uint32_t>(encoded, 0));
  encoded.remove_prefix(kCountSize);
  for (Reference& reference : references) {
    reference = {load_little_endian<std::uint32_t>(encoded, 0),
                 load_little_endian<std::uint32_t>(encoded, 4),
                 load_little_endian<std::uint64_t>(encoded, 8),
                 load_little_endian<std::uint64_t>(encoded, 16)};
    encoded.remove_prefix(kReferenceSize);
  }
  return references;
}

std::string decode_with_references(std::string_view encoded, std::uint64_t max_size,
                                   const ReferenceReader& read_reference) {
  const std::vector<Reference> references = parse_references(encoded);
  std::string_view literals = encoded.substr(kCountSize + references.size() * kReferenceSize);
  std::uint64_t size = literals.size();
  for (const Reference& reference : references) size += reference.size;
  if (size > max_size) throw Error("corrupt_file", "size={}, expected at most {}", size, max_size);
  std::string data;
  data.reserve(size);
  for (const Reference& reference : references) {
    if (reference.position < data.size() || reference.position - data.size() > literals.size()) {
      throw Error("corrupt_file", "a reference has position={}, expected {} to {}",
                  reference.position, data.size(), data.size() + literals.size());
    }
    const std::size_t literal_size = reference.position - data.size();
    data += literals.substr(0, literal_size);
    literals.remove_prefix(literal_size);
    data += read_reference(reference);
    if (data.size() != reference.position + reference.size) {
      throw Error("corrupt_file", "file_id={:016x} lacks {} bytes at offset {}", reference.file_id,
                  reference.size, reference.offset);
    }
  }
  data += literals;
  return data;
}

}  // namespace vmesh::storage
