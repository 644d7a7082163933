#include "log/loss_detector.h"

#include <algorithm>

namespace vmesh::log {
namespace {

constexpr Duration kWindowDuration = 1s;
// The window can hold the gaps of two outages of a flapping link.
constexpr std::size_t kLossyGapCount = 3;

}  // namespace

void LossDetector::record_heartbeat(MonotonicTime send_time) {
  send_times_.push_front(send_time);
  while (send_times_.size() > Replies().size() ||
         send_time - send_times_.back() > kWindowDuration) {
    send_times_.pop_back();
  }
  const Replies window = ~(Replies().set() << send_times_.size());
  for (auto& [replica, replies] : replies_) replies = (replies << 1) & window;
}

void LossDetector::record_reply(const NodeId& replica, MonotonicTime send_time) {
  const auto entry = std::ranges::find(send_times_, send_time);
  if (entry != send_times_.end()) replies_[replica].set(entry - send_times_.begin());
}

bool LossDetector::has_any_gap() const {
  return std::ranges::any_of(replies_,
                             [](const auto& entry) { return count_gaps(entry.second) > 0; });
}

bool LossDetector::is_lossy(const NodeId& replica) const {
  const auto entry = replies_.find(replica);
  return entry != replies_.end() && count_gaps(entry->second) >= kLossyGapCount;
}

std::size_t LossDetector::count_gaps(const Replies& replies) {
  const std::size_t answered_run_count = (replies & ~(replies << 1)).count();
  return std::max<std::size_t>(answered_run_count, 1) - 1;
}

}  // namespace vmesh::log
