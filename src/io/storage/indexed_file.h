#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/file.h"
#include "storage/references.h"

namespace vmesh::storage {

// A reference keeps whole file system blocks allocated, so a shorter one would waste space.
inline constexpr std::size_t kMinReferenceSize = 4096;

// Finds bytes by their content in the synced part of a write-ahead log file, so that they need not
// be written again. The index is a sample of fingerprints, and takes under 4% of the file's size in
// memory. It only proposes matches, which are then compared with the file. Thread-safe.
class IndexedFile {
 public:
  // Opens `path` for reading. Throws FileError.
  IndexedFile(const std::filesystem::path& path, FileId id);

  [[nodiscard]] FileId get_id() const { return id_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return file_.get_path(); }

  // `bytes` are at `offset`, and the file is synced up to their end.
  void add_synced_bytes(std::uint64_t offset, std::string_view bytes);

  // Returns a match around `position` that starts at `min_position` or later. It may be shorter
  // than kMinReferenceSize, and is empty after a read error.
  [[nodiscard]] std::optional<Reference> find_match(std::string_view data, std::size_t min_position,
                                                    std::size_t position) const;

 private:
  const File file_;
  const FileId id_;
  mutable std::mutex mutex_;  // Never held during I/O.
  std::uint64_t synced_size_ = 0;
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> offsets_;  // By fingerprint.
};

using IndexedFilePointer = std::shared_ptr<const IndexedFile>;

// Returns ascending ranges of `data` that `files` hold, each of at least kMinReferenceSize. Finds
// nearly all repeats of compressed media, and may miss others. Takes linear time for any `data`.
[[nodiscard]] std::vector<Reference> find_references(std::string_view data,
                                                     std::span<const IndexedFilePointer> files);

}  // namespace vmesh::storage
