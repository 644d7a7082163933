#pragma once

#include <functional>
#include <optional>

#include "log/saved_segments.h"
#include "runtime/context.h"

namespace vmesh::log {

// Reads a node's stored segments in turn, so that a corrupt file is found and replaced even if no
// viewer requests it. Small files are read in bursts, which share their wakeups. Reads take at most
// a tenth of the time.
class Scrubber {
 public:
  // Returns the lowest stored key that is not below its argument.
  using KeyFinder = std::function<std::optional<SegmentKey>(SegmentKey)>;

  // `segments` must run no callback after this object is destroyed.
  Scrubber(Context& context, SegmentReader& segments, KeyFinder find_key);

 private:
  void start_burst();
  void handle_read(const SegmentRead& result);

  Context& context_;
  SegmentReader& segments_;
  KeyFinder find_key_;
  SegmentKey next_key_;
  MonotonicTime pass_start_time_;
  std::size_t pass_file_count_ = 0;
  MonotonicTime burst_start_time_;
  std::size_t max_file_count_ = 1;  // Of the next burst.
  std::size_t burst_file_count_ = 0;
  std::size_t pending_read_count_ = 0;
  std::size_t burst_byte_count_ = 0;
  Timer timer_{context_.get_timers(), [this] { start_burst(); }};
};

}  // namespace vmesh::log
