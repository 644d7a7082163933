#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "runtime/effects.h"
#include "storage/disk.h"
#include "storage/file_format.h"
#include "storage/indexed_file.h"

namespace vmesh::storage {

// Keeps the write-ahead log files that segments refer to, and frees what none refers to any more.
// An extent is a second name of such a file, so it outlives a trim or a quarantine of the log.
// Methods block on the disk. Thread-safe.
class ExtentStore {
 public:
  // Returns the references of a segment, or throws Error.
  using ReferenceSource = std::function<std::vector<Reference>(const SegmentKey&)>;

  // Holes wait until an extent has lost no referrer for this many calls of reclaim_space. Segments
  // with equal retention expire within that time of each other, and then need no holes.
  static constexpr int kPunchDelayPassCount = 4;

  explicit ExtentStore(Disk& disk) : disk_(disk), directory_(disk.get_root() / kExtentDirectory) {}

  // Returns the stored extents. Add their referrers before calling reclaim_space. Throws FileError.
  [[nodiscard]] std::set<FileId> recover_extents();
  // Durably makes `file` an extent, which stays whole while `file` has owners. Throws FileError.
  void link_file(const IndexedFilePointer& file);
  [[nodiscard]] std::filesystem::path get_path(FileId file_id) const;

  // Call before the segment's file exists, and after it is gone, respectively.
  void add_referrer(FileId file_id, const SegmentKey& key);
  void remove_referrer(FileId file_id, const SegmentKey& key);

  // Deletes the extents without referrers, and punches holes into others. Needs no free space. What
  // fails stays pending, and the first Error is thrown at the end. Calls must not overlap.
  void reclaim_space(const ReferenceSource& get_references);

 private:
  struct Extent {
    std::set<SegmentKey> referrers;
    std::weak_ptr<const IndexedFile> indexed_file;  // Until it expires, referrers may be added.
    bool is_name_synced = false;
  };
  using Referrers = std::map<FileId, std::set<SegmentKey>>;

  [[nodiscard]] Referrers take_due_extents();
  void sync_deletions();
  void reclaim_extent(FileId file_id, const std::set<SegmentKey>& referrers,
                      const ReferenceSource& get_references);
  void delay_extent(FileId file_id);

  Disk& disk_;
  const std::filesystem::path directory_;
  std::mutex mutex_;  // Never held during I/O.
  std::map<FileId, Extent> extents_;
  std::map<FileId, int> pending_;  // The extents that may have unused bytes, and their delays.
};

}  // namespace vmesh::storage
