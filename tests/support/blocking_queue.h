#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "core/error.h"
#include "core/time.h"

namespace vmesh::test {

// Carries values from the callbacks of a component to the test's thread.
template <typename Value>
class BlockingQueue {
 public:
  void push(Value value) {
    const std::lock_guard lock(mutex_);
    values_.push_back(std::move(value));
    changed_.notify_all();
  }

  [[nodiscard]] bool wait_for_value(Duration timeout) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, timeout, [this] { return !values_.empty(); });
  }

  // Throws after 10 s without a value.
  Value pop() {
    if (!wait_for_value(10s)) throw Error("timeout", "no value within 10 s");
    const std::lock_guard lock(mutex_);
    Value value = std::move(values_.front());
    values_.pop_front();
    return value;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Value> values_;
};

// Returns false if `predicate` is still false after 10 s.
template <typename Predicate>
[[nodiscard]] bool wait_until(const Predicate& predicate) {
  const MonotonicTime deadline = MonotonicClock::now() + 10s;
  while (!predicate()) {
    if (MonotonicClock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

}  // namespace vmesh::test
