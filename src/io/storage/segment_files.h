#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "runtime/effects.h"
#include "storage/extent_store.h"
#include "storage/file_format.h"

namespace vmesh::storage {

// The files of a node's segments. A segment whose bytes the write-ahead log holds gets a reference
// file, and any other a plain file. Methods block on the disk, and throw Error. Thread-safe, but
// the calls for one key must not overlap.
class SegmentFiles {
 public:
  explicit SegmentFiles(Disk& disk)
      : disk_(disk), directory_(disk.get_root() / kSegmentDirectory), extents_(disk) {}

  // Call first. Deletes incomplete files, and returns the sizes of the segments. Reads no file.
  [[nodiscard]] std::map<SegmentKey, std::uint64_t> recover_sizes();

  // Stores or replaces segments with distinct keys, each atomically and durably. They share the
  // sync of their directory. Returns the error of each one, or an empty string.
  [[nodiscard]] std::vector<std::string> store_segments(
      std::span<const StoreSegment> effects, std::span<const IndexedFilePointer> wal_files);
  // Throws Error("file_not_found") for a missing segment, and Error("corrupt_file") for a damaged
  // one.
  [[nodiscard]] pb::Segment load_segment(const SegmentKey& key);
  void delete_segment(const SegmentKey& key);
  void quarantine_segment(const SegmentKey& key);
  [[nodiscard]] std::filesystem::path get_path(const SegmentKey& key) const;

  void reclaim_space();  // See ExtentStore.

 private:
  struct StagedSegment {
    File file;
    bool has_references = false;
  };

  // Returns the references of `body`, after linking the files that they name.
  [[nodiscard]] std::vector<Reference> link_references(
      std::string_view body, std::span<const IndexedFilePointer> wal_files);
  [[nodiscard]] StagedSegment stage_segment(const SegmentKey& key, const pb::Segment& segment,
                                            std::span<const IndexedFilePointer> wal_files);
  void add_reference_name(const ReferenceFileName& name);
  void delete_reference_file(const SegmentKey& key);
  [[nodiscard]] std::optional<ReferenceFileName> find_reference_name(const SegmentKey& key) const;

  Disk& disk_;
  const std::filesystem::path directory_;
  ExtentStore extents_;
  mutable std::mutex mutex_;  // Never held during I/O.
  std::map<SegmentKey, ReferenceFileName> reference_names_;
};

}  // namespace vmesh::storage
