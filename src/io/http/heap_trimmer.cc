#include "http/heap_trimmer.h"

#include <malloc.h>

#include <algorithm>

namespace vmesh::http {
namespace {

// A trim locks each heap for milliseconds, so it needs a decrease by both of these.
constexpr std::size_t kMinClosedCount = 128;
constexpr std::size_t kMinClosedDivisor = 8;

}  // namespace

void HeapTrimmer::trim_if_due(std::size_t connection_count) {
  std::size_t peak_count = peak_count_;
  const bool is_trim_due = is_due(connection_count);
  if (!is_trim_due && connection_count <= peak_count) return;
  if (peak_count_.compare_exchange_strong(peak_count, connection_count) && is_trim_due) {
    malloc_trim(0);
  }
}

bool HeapTrimmer::is_due(std::size_t connection_count) const {
  const std::size_t peak_count = peak_count_;
  return connection_count + std::max(kMinClosedCount, peak_count / kMinClosedDivisor) <= peak_count;
}

}  // namespace vmesh::http
