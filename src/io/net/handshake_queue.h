#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <utility>

namespace vmesh::net {

// In descending order. Finishing handshakes before starting others bounds the number in progress,
// so that an overloaded process completes some in time instead of all too late.
enum class HandshakePriority : std::uint8_t { kUrgent, kStarted, kNew };

// Orders the steps of handshakes by priority, and then by arrival. Thread-safe.
template <typename Step>
class HandshakeQueue {
 public:
  void push_step(HandshakePriority priority, Step step) {
    const std::lock_guard lock(mutex_);
    steps_.emplace(priority, std::move(step));
  }

  // Requires that the queue is not empty.
  [[nodiscard]] Step pop_step() {
    const std::lock_guard lock(mutex_);
    return std::move(steps_.extract(steps_.begin()).mapped());
  }

  void clear() {
    const std::lock_guard lock(mutex_);
    steps_.clear();
  }

 private:
  std::mutex mutex_;
  std::multimap<HandshakePriority, Step> steps_;
};

}  // namespace vmesh::net
