#pragma once

#include <functional>
#include <optional>

#include "log/saved_segments.h"
#include "runtime/context.h"

namespace vmesh::log {

// Reads a node's stored segments in turn, so that a corrupt file is found and replaced even if no
// viewer requests it. One read is in flight at a time, and reads take at most a tenth of the time.
class Scrubber {
 public:
  // Returns the lowest stored key that is not below its argument.
  using KeyFinder = std::function<std::optional<SegmentKey>(SegmentKey)>;

  // `segments` must run no callback after this object is destroyed.
  Scrubber(Context& context, SegmentReader& segments, KeyFinder find_key);

  void handle_tick();

 private:
  Context& context_;
  SegmentReader& segments_;
  KeyFinder find_key_;
  SegmentKey next_key_;
  MonotonicTime pass_start_time_;
  std::optional<MonotonicTime> read_time_;  // Of the next read. Empty while one is in flight.
};

}  // namespace vmesh::log
