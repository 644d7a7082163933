#pragma once

#include <atomic>
#include <cstdint>

#include "runtime/queue_meter.h"

namespace vmesh::http {

// WaitTotals that one thread writes, and any thread reads.
class WaitCounter {
 public:
  void add_wait(Duration wait) {
    time_.store(time_.load(std::memory_order_relaxed) + wait, std::memory_order_relaxed);
    count_.store(count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  void add_to(WaitTotals& totals) const {
    totals.time += time_.load(std::memory_order_relaxed);
    totals.count += count_.load(std::memory_order_relaxed);
  }

 private:
  std::atomic<Duration> time_{};
  std::atomic<std::uint64_t> count_ = 0;
};

}  // namespace vmesh::http
