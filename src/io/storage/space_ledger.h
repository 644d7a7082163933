#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <utility>

namespace vmesh::storage {

// Counts the bytes of the files in a data directory: each file once, however many names it has
// there, and without its holes. Performs no I/O. Thread-safe.
class SpaceLedger {
 public:
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  // Counts the files of a directory tree, which has one element for each name.
  void add_files(std::span<const struct stat> files);
  // Returns false, and adds nothing, if the sum would exceed `limit_bytes`. 0 is no limit.
  [[nodiscard]] bool try_add_bytes(std::uint64_t size, std::uint64_t limit_bytes);
  void release_bytes(std::uint64_t size);

  // A counted file gets another name.
  void add_name(const struct stat& file);
  // Releases the file's bytes with its last name.
  void remove_name(const struct stat& file);
  // Releases the bytes of a counted file that have no blocks.
  void update_holes(const struct stat& file);

 private:
  using Inode = std::pair<dev_t, ino_t>;
  struct Adjustment {
    std::uint64_t extra_name_count = 0;
    std::uint64_t hole_bytes = 0;
  };

  mutable std::mutex mutex_;
  std::uint64_t used_bytes_ = 0;
  std::map<Inode, Adjustment> adjustments_;  // Only of files that have had several names or holes.
};

}  // namespace vmesh::storage
