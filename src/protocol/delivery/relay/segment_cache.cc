#include "delivery/relay/segment_cache.h"

namespace vmesh::delivery {
namespace {

// Bounds the number of entries when bodies are small.
constexpr std::uint64_t kEntryOverheadBytes = 256;

std::uint64_t get_entry_size(const pb::Segment& segment) {
  return segment.body().size() + kEntryOverheadBytes;
}

}  // namespace

SegmentPointer SegmentCache::find_segment(MediaKey key, MonotonicTime now) {
  const auto found = index_.find(key);
  if (found == index_.end()) {
    const auto evicted = evicted_segments_.find(key);
    return evicted != evicted_segments_.end() ? evicted->second.lock() : nullptr;
  }
  found->second->use_time = now;
  entries_.splice(entries_.end(), entries_, found->second);
  return found->second->segment;
}

void SegmentCache::insert_segment(MediaKey key, SegmentPointer segment, MonotonicTime now) {
  const std::uint64_t size = get_entry_size(*segment);
  if (size > capacity_bytes_ || index_.contains(key)) return;
  while (size_bytes_ + size > capacity_bytes_) evict_oldest_entry();
  size_bytes_ += size;
  index_[key] = entries_.insert(entries_.end(), {key, std::move(segment), now});
}

void SegmentCache::remove_log(LogId log_id) {
  auto found = index_.lower_bound({log_id, {0, 0}});
  while (found != index_.end() && found->first.log_id == log_id) remove_entry((found++)->second);
  std::erase_if(evicted_segments_, [&](const auto& entry) { return entry.first.log_id == log_id; });
}

void SegmentCache::remove_unused_since(MonotonicTime time) {
  while (!entries_.empty() && entries_.front().use_time < time) evict_oldest_entry();
  std::erase_if(evicted_segments_, [](const auto& entry) { return entry.second.expired(); });
}

void SegmentCache::evict_oldest_entry() {
  evicted_segments_[entries_.front().key] = entries_.front().segment;
  remove_entry(entries_.begin());
}

void SegmentCache::remove_entry(std::list<Entry>::iterator entry) {
  size_bytes_ -= get_entry_size(*entry->segment);
  index_.erase(entry->key);
  entries_.erase(entry);
}

}  // namespace vmesh::delivery
