#include "log/link_monitor.h"

#include <algorithm>

namespace vmesh::log {
namespace {

constexpr Duration kWindowDuration = 1s;
// The window can hold the gaps of two outages of a flapping link.
constexpr std::size_t kLossyGapCount = 3;
constexpr Duration kSilenceTimeout = 200ms;

}  // namespace

void LinkMonitor::record_heartbeat(MonotonicTime send_time) {
  send_times_.push_front(send_time);
  while (send_times_.size() > Replies().size() ||
         send_time - send_times_.back() > kWindowDuration) {
    send_times_.pop_back();
  }
  const Replies window = ~(Replies().set() << send_times_.size());
  for (auto& [replica, link] : links_) link.replies = (link.replies << 1) & window;
}

void LinkMonitor::record_reply(const NodeId& replica, MonotonicTime send_time, MonotonicTime now) {
  if (is_silent(replica, now)) outage_end_time_ = now;
  Link& link = links_.try_emplace(replica, Link{.stable_time = now}).first->second;
  link.reply_time = now;
  const auto entry = std::ranges::find(send_times_, send_time);
  if (entry == send_times_.end()) return;
  const auto index = static_cast<std::size_t>(entry - send_times_.begin());
  link.replies.set(index);
  if (((link.replies >> 1) | (link.replies << 1)).test(index)) link.stable_time = now;
}

bool LinkMonitor::has_any_gap() const {
  return std::ranges::any_of(links_,
                             [](const auto& entry) { return count_gaps(entry.second) > 0; });
}

bool LinkMonitor::has_gap(const NodeId& replica) const {
  const auto entry = links_.find(replica);
  return entry != links_.end() && count_gaps(entry->second) > 0;
}

bool LinkMonitor::is_lossy(const NodeId& replica) const {
  const auto entry = links_.find(replica);
  return entry != links_.end() && count_gaps(entry->second) >= kLossyGapCount;
}

bool LinkMonitor::is_silent(const NodeId& replica, MonotonicTime now) const {
  const auto entry = links_.find(replica);
  return entry == links_.end() || now - entry->second.reply_time >= kSilenceTimeout;
}

Duration LinkMonitor::get_unstable_duration(const NodeId& replica, MonotonicTime now) const {
  const auto entry = links_.find(replica);
  return entry == links_.end() ? Duration::zero() : now - entry->second.stable_time;
}

std::size_t LinkMonitor::count_gaps(const Link& link) {
  const std::size_t answered_run_count = (link.replies & ~(link.replies << 1)).count();
  return std::max<std::size_t>(answered_run_count, 1) - 1;
}

}  // namespace vmesh::log
