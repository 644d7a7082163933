#include "storage/indexed_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "core/digest.h"

namespace vmesh::storage {
namespace {

// Fingerprints start at this byte, so that equal content has equal ones at any offset. The value is
// arbitrary: compressed media has each one once in 256 bytes.
constexpr char kAnchorByte = '\xa7';
constexpr std::size_t kFingerprintSize = 32;
// The least distance between indexed anchors, and between the starts of two comparisons.
constexpr std::size_t kIndexStride = 1024;
constexpr std::size_t kMaxReadSize = 64 << 10;

// Returns npos if no whole fingerprint starts at `position` or later.
std::size_t find_anchor(std::string_view bytes, std::size_t position) {
  return bytes.substr(0, bytes.size() - std::min(bytes.size(), kFingerprintSize))
      .find(kAnchorByte, position);
}

// The seed is random, so a publisher cannot provoke collisions.
std::uint64_t compute_fingerprint(std::string_view bytes, std::size_t position, FileId seed) {
  return compute_hash(bytes.substr(position, kFingerprintSize), seed);
}

std::size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  constexpr std::size_t kStepSize = 256;  // memcmp is vectorized, and std::mismatch is not.
  const std::size_t max_size = std::min(left.size(), right.size());
  std::size_t size = 0;
  while (size + kStepSize <= max_size && std::memcmp(&left[size], &right[size], kStepSize) == 0) {
    size += kStepSize;
  }
  while (size < max_size && left[size] == right[size]) ++size;
  return size;
}

// Returns how many of the last bytes of `data` precede `offset` in `file`, up to a limit that
// exceeds the usual distance between indexed anchors.
std::size_t match_backward(const File& file, std::uint64_t offset, std::string_view data) {
  const std::size_t size = std::min({data.size(), offset, kMinReferenceSize});
  const std::string bytes = file.read_range(offset - size, size);
  if (bytes.size() != size) return 0;
  return std::mismatch(bytes.rbegin(), bytes.rend(), data.rbegin()).first - bytes.rbegin();
}

// Returns how many of the first bytes of `data` are at `offset` in `file`.
std::size_t match_forward(const File& file, std::uint64_t offset, std::string_view data) {
  std::size_t size = 0;
  for (std::size_t read_size = kMinReferenceSize; size < data.size();
       read_size = std::min(4 * read_size, kMaxReadSize)) {
    const std::string_view expected = data.substr(size, read_size);
    const std::size_t common_size =
        get_common_prefix_size(expected, file.read_range(offset + size, expected.size()));
    size += common_size;
    if (common_size < expected.size()) break;
  }
  return size;
}

}  // namespace

IndexedFile::IndexedFile(const std::filesystem::path& path, FileId id)
    : file_(path, O_RDONLY), id_(id) {}

void IndexedFile::add_synced_bytes(std::uint64_t offset, std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  synced_size_ = offset + bytes.size();
  for (std::size_t position = find_anchor(bytes, 0); position != std::string_view::npos;
       position = find_anchor(bytes, position + kIndexStride)) {
    offsets_[compute_fingerprint(bytes, position, id_)] = offset + position;
  }
}

std::optional<Reference> IndexedFile::find_match(std::string_view data, std::size_t min_position,
                                                 std::size_t position) const {
  std::unique_lock lock(mutex_);
  const auto entry = offsets_.find(compute_fingerprint(data, position, id_));
  if (entry == offsets_.end()) return std::nullopt;
  const std::uint64_t offset = entry->second;
  const std::uint64_t max_forward_size = synced_size_ - offset;
  lock.unlock();
  try {
    const std::size_t backward_size =
        match_backward(file_, offset, data.substr(min_position, position - min_position));
    return Reference{.position = position - backward_size,
                     .size = backward_size +
                             match_forward(file_, offset, data.substr(position, max_forward_size)),
                     .file_id = id_,
                     .offset = offset - backward_size};
  } catch (const FileError&) {
    return Reference{.position = position};  // The caller writes these bytes again.
  }
}

std::vector<Reference> find_references(std::string_view data,
                                       std::span<const IndexedFilePointer> files) {
  std::vector<Reference> references;
  std::size_t covered_size = 0;  // Up to the end of the last reference.
  for (std::size_t position = find_anchor(data, 0); position != std::string_view::npos;) {
    std::size_t next_position = position + kFingerprintSize;
    for (const IndexedFilePointer& file : files) {
      const std::optional<Reference> match = file->find_match(data, covered_size, position);
      if (!match) continue;
      next_position = position + kIndexStride;
      if (match->size < kMinReferenceSize) continue;
      references.push_back(*match);
      covered_size = match->position + match->size;
      break;
    }
    position = find_anchor(data, std::max(next_position, covered_size));
  }
  return references;
}

}  // namespace vmesh::storage
