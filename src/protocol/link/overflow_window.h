#pragma once

#include <cstddef>
#include <optional>

#include "core/time.h"

namespace vmesh::link {

// Limits the bytes in flight while a queue of the path overflows. Such a queue drops whole bursts,
// so one round of RateController cannot tell it from a burst of random loss, and each repair
// overflows it again. This class judges intervals of many rounds. Sizes are in bytes.
class OverflowWindow {
 public:
  struct Path {
    Duration base_round_trip{};
    bool has_queue = false;
    double reserved_rate = 0;  // In bytes per second. The window allows it without a queue.
  };

  void record_delivery(std::size_t size) { delivered_size_ += static_cast<double>(size); }
  void record_loss(std::size_t size) { lost_size_ += static_cast<double>(size); }
  // Call for each acknowledgement.
  void update_size(const Path& path, MonotonicTime now);
  void discard_interval(MonotonicTime now);

  // Empty without a recent overflow.
  [[nodiscard]] std::optional<double> get_size() const { return size_; }

 private:
  std::optional<double> size_;
  MonotonicTime interval_start_time_ = kDistantPast;
  double delivered_size_ = 0;
  double lost_size_ = 0;
  bool was_overflowing_ = false;  // In the previous interval.
};

}  // namespace vmesh::link
