#include "storage/extent_store.h"

#include <fcntl.h>

#include <algorithm>
#include <exception>

namespace vmesh::storage {
namespace {

// Bounds the I/O after a restart or a channel's deletion, and how long it delays other deletions.
constexpr int kMaxPunchedExtentsPerPass = 16;

// Punches the blocks of `file` that none of `references` overlaps.
void punch_unused_blocks(Disk& disk, const File& file, std::vector<Reference> references) {
  constexpr std::uint64_t kBlockSize = 4096;
  std::ranges::sort(references, {}, &Reference::offset);
  references.push_back({.offset = file.get_size()});
  std::uint64_t used_size = 0;  // Up to the end of the references so far.
  for (const Reference& reference : references) {
    const std::uint64_t begin = (used_size + kBlockSize - 1) / kBlockSize * kBlockSize;
    const std::uint64_t end = reference.offset / kBlockSize * kBlockSize;
    if (begin < end) disk.punch_hole(file, begin, end - begin);
    used_size = std::max(used_size, reference.offset + reference.size);
  }
}

}  // namespace

std::set<FileId> ExtentStore::recover_extents() {
  std::set<FileId> file_ids;
  for (const std::filesystem::path& path : list_directory(directory_)) {
    if (const auto file_id = parse_extent_file_name(path.filename().string())) {
      delay_extent(*file_id);
      file_ids.insert(*file_id);
    }
  }
  return file_ids;
}

void ExtentStore::link_file(const IndexedFilePointer& file) {
  std::unique_lock lock(mutex_);
  Extent& extent = extents_[file->get_id()];  // Not erased while `file` has owners.
  extent.indexed_file = file;
  pending_[file->get_id()] = kPunchDelayPassCount;
  const bool is_name_synced = extent.is_name_synced;
  lock.unlock();
  if (!disk_.link_file(file->get_path(), get_path(file->get_id())) && is_name_synced) return;
  disk_.sync_directory(directory_);
  lock.lock();
  extent.is_name_synced = true;
}

std::filesystem::path ExtentStore::get_path(FileId file_id) const {
  return directory_ / format_extent_file_name(file_id);
}

void ExtentStore::add_referrer(FileId file_id, const SegmentKey& key) {
  const std::lock_guard lock(mutex_);
  extents_[file_id].referrers.insert(key);
}

void ExtentStore::remove_referrer(FileId file_id, const SegmentKey& key) {
  const std::lock_guard lock(mutex_);
  extents_[file_id].referrers.erase(key);
  pending_[file_id] = kPunchDelayPassCount;
}

void ExtentStore::reclaim_space(const ReferenceSource& get_references) {
  std::exception_ptr first_error;
  bool are_deletions_synced = false;
  Referrers due_extents = take_due_extents();
  // A file with another name is still part of a log, and must stay whole.
  std::erase_if(due_extents, [this](const auto& entry) {
    std::error_code error;
    if (entry.second.empty() ||
        std::filesystem::hard_link_count(get_path(entry.first), error) == 1) {
      return false;
    }
    delay_extent(entry.first);
    return true;
  });
  for (const auto& [file_id, referrers] : due_extents) {
    try {
      if (!are_deletions_synced) sync_deletions();
      are_deletions_synced = true;
      reclaim_extent(file_id, referrers, get_references);
    } catch (const Error&) {
      if (!first_error) first_error = std::current_exception();
      delay_extent(file_id);
    }
  }
  if (first_error) std::rethrow_exception(first_error);
}

ExtentStore::Referrers ExtentStore::take_due_extents() {
  const std::lock_guard lock(mutex_);
  Referrers due_extents;
  int punch_count = 0;
  for (auto& [file_id, delay_pass_count] : pending_) {
    const Extent& extent = extents_[file_id];
    if (!extent.indexed_file.expired()) continue;
    delay_pass_count = std::max(delay_pass_count - 1, 0);
    if (extent.referrers.empty() ||
        (delay_pass_count == 0 && punch_count++ < kMaxPunchedExtentsPerPass)) {
      due_extents[file_id] = extent.referrers;
    }
  }
  for (const auto& [file_id, referrers] : due_extents) {
    pending_.erase(file_id);
    if (referrers.empty()) extents_.erase(file_id);
  }
  return due_extents;
}

// Otherwise a power loss could bring back a segment or a log file without its bytes.
void ExtentStore::sync_deletions() {
  for (const std::string_view name : {kSegmentDirectory, kWalDirectory}) {
    ensure_directory(disk_.get_root() / name);
    disk_.sync_directory(disk_.get_root() / name);
  }
}

void ExtentStore::reclaim_extent(FileId file_id, const std::set<SegmentKey>& referrers,
                                 const ReferenceSource& get_references) {
  if (referrers.empty()) return disk_.remove_file(get_path(file_id));
  const File file(get_path(file_id), O_WRONLY);
  std::vector<Reference> references;
  for (const SegmentKey& key : referrers) {
    for (const Reference& reference : get_references(key)) {
      if (reference.file_id == file_id) references.push_back(reference);
    }
  }
  punch_unused_blocks(disk_, file, std::move(references));
}

void ExtentStore::delay_extent(FileId file_id) {
  const std::lock_guard lock(mutex_);
  pending_[file_id] = kPunchDelayPassCount;
}

}  // namespace vmesh::storage
