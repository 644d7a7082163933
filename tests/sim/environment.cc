#include "sim/environment.h"

#include <algorithm>
#include <tuple>

namespace vmesh::sim {
namespace {

constexpr Duration kPredicateInterval = 100ms;
constexpr std::size_t kMaxQueueLength = 2'000'000;
constexpr std::uint64_t kFingerprintMultiplier = 0x9e3779b97f4a7c15;

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return std::tie(left.due_time, left.number) > std::tie(right.due_time, right.number);
};

}  // namespace

void Environment::schedule(Duration delay, Task task) {
  require(queue_.size() < kMaxQueueLength, "P22", "{} tasks are pending", queue_.size());
  queue_.push_back({now_ + std::max(delay, Duration::zero()), ++task_count_, std::move(task)});
  std::ranges::push_heap(queue_, kIsLater);
}

void Environment::schedule_periodically(Duration interval, Task task) {
  schedule(interval, [this, interval, task = std::move(task)]() mutable {
    task();
    schedule_periodically(interval, std::move(task));
  });
}

void Environment::run_for(Duration duration) {
  const MonotonicTime end_time = now_ + duration;
  while (!queue_.empty() && queue_.front().due_time <= end_time) {
    std::ranges::pop_heap(queue_, kIsLater);
    const Entry entry = std::move(queue_.back());
    queue_.pop_back();
    now_ = entry.due_time;
    entry.task();
  }
  now_ = end_time;
}

bool Environment::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const MonotonicTime deadline = now_ + timeout;
  while (!predicate()) {
    if (now_ >= deadline) return false;
    run_for(std::min(kPredicateInterval, deadline - now_));
  }
  return true;
}

void Environment::add_to_fingerprint(std::uint64_t value) {
  fingerprint_ = (fingerprint_ + value + now_.time_since_epoch().count()) * kFingerprintMultiplier;
}

}  // namespace vmesh::sim
