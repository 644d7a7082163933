#include "node/request_queue.h"

#include <algorithm>

namespace vmesh::node {
namespace {

// Each is about ten times the log core's CPU time: 500 wakeups or 3,300 requests a second.
constexpr Duration kBatchCost = 2ms;
constexpr Duration kRequestCost = 300us;
constexpr Duration kBurstDuration = 20ms;
constexpr std::size_t kMaxBatchSize = 32;

}  // namespace

DeliveryRequests RequestQueue::take_batch() {
  const MonotonicTime now = context_.get_time();
  if (!requests_.empty() && budget_time_ <= now + kBurstDuration) {
    budget_time_ = std::max(budget_time_, now) + kBatchCost;
    for (std::size_t count = 0; count < kMaxBatchSize && !requests_.empty(); ++count) {
      batch_.add_urgent(std::move(requests_.front()));
      requests_.pop_front();
      budget_time_ += kRequestCost;
    }
  }
  if (!requests_.empty()) timer_.schedule_by(std::max(now, budget_time_ - kBurstDuration));
  return std::exchange(batch_, {});
}

}  // namespace vmesh::node
