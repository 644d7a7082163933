#include "storage/space_ledger.h"

#include <algorithm>
#include <set>

namespace vmesh::storage {
namespace {

std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) {
  return left - std::min(left, right);
}

}  // namespace

std::uint64_t SpaceLedger::get_used_bytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

void SpaceLedger::add_files(std::span<const struct stat> files) {
  std::set<Inode> linked_inodes;
  for (const struct stat& file : files) {
    if (file.st_nlink > 1 && !linked_inodes.emplace(file.st_dev, file.st_ino).second) {
      add_name(file);
      continue;
    }
    std::ignore = try_add_bytes(file.st_size, 0);
    update_holes(file);
  }
}

bool SpaceLedger::try_add_bytes(std::uint64_t size, std::uint64_t limit_bytes) {
  const std::lock_guard lock(mutex_);
  if (limit_bytes != 0 && used_bytes_ + size > limit_bytes) return false;
  used_bytes_ += size;
  return true;
}

void SpaceLedger::release_bytes(std::uint64_t size) {
  const std::lock_guard lock(mutex_);
  used_bytes_ = subtract_saturating(used_bytes_, size);
}

void SpaceLedger::add_name(const struct stat& file) {
  const std::lock_guard lock(mutex_);
  ++adjustments_[{file.st_dev, file.st_ino}].extra_name_count;
}

void SpaceLedger::remove_name(const struct stat& file) {
  const std::lock_guard lock(mutex_);
  std::uint64_t size = file.st_size;
  if (const auto entry = adjustments_.find({file.st_dev, file.st_ino});
      entry != adjustments_.end()) {
    if (entry->second.extra_name_count > 0) {
      --entry->second.extra_name_count;
      return;
    }
    size = subtract_saturating(size, entry->second.hole_bytes);
    adjustments_.erase(entry);
  }
  used_bytes_ = subtract_saturating(used_bytes_, size);
}

void SpaceLedger::update_holes(const struct stat& file) {
  const std::uint64_t hole_bytes = subtract_saturating(file.st_size, file.st_blocks * S_BLKSIZE);
  if (hole_bytes == 0) return;
  const std::lock_guard lock(mutex_);
  used_bytes_ += std::exchange(adjustments_[{file.st_dev, file.st_ino}].hole_bytes, hole_bytes);
  used_bytes_ = subtract_saturating(used_bytes_, hole_bytes);
}

}  // namespace vmesh::storage
