#include "log/delay_tracker.h"

#include <algorithm>
#include <utility>

namespace vmesh::log {
namespace {

constexpr std::size_t kMaxInputEndCount = 16;
constexpr Duration kStallDelay = 4s;

}  // namespace

void DelayTracker::observe_logs() {
  const MonotonicTime now = context_.get_time();
  const RecordLog& frames = logs_[kFrameLog]->get_records();
  const Sequence input_sequence =
      frames.get_state(frames.get_tail().index).frames().next_sequence();
  // A larger step is a catch-up of this replica, which says nothing about the transcoders.
  if (std::exchange(next_sequences_[kFrameLog], input_sequence) + 1 == input_sequence) {
    input_ends_.push_back({input_sequence - 1, now});
    if (input_ends_.size() > kMaxInputEndCount) input_ends_.pop_front();
  }
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    const pb::LiveEdge& live_edge = logs_[number]->get_store().get_live_edge();
    const Sequence begin = std::exchange(next_sequences_[number], live_edge.next_sequence());
    if (begin == live_edge.next_sequence() || live_edge.paused()) continue;
    for (const InputEnd& end : input_ends_) {
      if (end.sequence >= std::max<Sequence>(begin, live_edge.first_sequence()) &&
          end.sequence < live_edge.next_sequence()) {
        context_.get_statistics().segment_delay.add_sample(to_seconds(now - end.time));
      }
    }
  }
}

std::size_t DelayTracker::count_stalled_renditions() const {
  std::size_t count = 0;
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    const pb::LiveEdge& live_edge = logs_[number]->get_store().get_live_edge();
    const auto is_overdue = [&](const InputEnd& end) {
      return end.sequence >= live_edge.next_sequence() &&
             context_.get_time() - end.time >= kStallDelay;
    };
    if (!live_edge.paused() && std::ranges::any_of(input_ends_, is_overdue)) ++count;
  }
  return count;
}

}  // namespace vmesh::log
