#pragma once

#include <cstdint>
#include <list>
#include <map>

#include "core/parts.h"
#include "core/time.h"
#include "runtime/effects.h"

namespace vmesh::delivery {

struct MediaKey {
  LogId log_id;
  MediaId media_id;
  auto operator<=>(const MediaKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Verified segments and parts, evicted in least-recently-used order above `capacity_bytes`. An
// evicted segment is still found while a response refers to it, so slow viewers share one copy.
class SegmentCache {
 public:
  explicit SegmentCache(std::uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null on a miss. A hit counts as a use.
  [[nodiscard]] SegmentPointer find_segment(MediaKey key, MonotonicTime now);
  // Keeps an existing entry for `key`.
  void insert_segment(MediaKey key, SegmentPointer segment, MonotonicTime now);
  void remove_log(LogId log_id);
  void remove_unused_since(MonotonicTime time);

  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Entry {
    MediaKey key;
    SegmentPointer segment;
    MonotonicTime use_time;
  };

  void evict_oldest_entry();
  void remove_entry(std::list<Entry>::iterator entry);

  std::uint64_t capacity_bytes_;
  std::uint64_t size_bytes_ = 0;
  std::list<Entry> entries_;  // Least recently used first.
  std::map<MediaKey, std::list<Entry>::iterator> index_;
  std::map<MediaKey, std::weak_ptr<const pb::Segment>> evicted_segments_;
};

}  // namespace vmesh::delivery
