#pragma once

#include <atomic>
#include <cstddef>

namespace vmesh::http {

// Returns the memory of closed connections to the system. By itself, glibc's allocator returns only
// the end of a heap, which one remaining connection can hold. Thread-safe.
class HeapTrimmer {
 public:
  // Call it periodically, and for as long as is_due().
  void trim_if_due(std::size_t connection_count);
  // True if the count has fallen far enough from its peak since the last trim.
  [[nodiscard]] bool is_due(std::size_t connection_count) const;

 private:
  std::atomic<std::size_t> peak_count_ = 0;
};

}  // namespace vmesh::http
