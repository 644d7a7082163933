#include "link/ack_tracker.h"

#include <algorithm>

namespace vmesh::link {

void AckTracker::record_packet(const PacketHeader& header, AckUrgency urgency,
                               AckUrgency gap_urgency, MonotonicTime arrival_time) {
  const PacketNumber expected = ack_.ranges.empty() ? 0 : ack_.ranges.front().last + 1;
  if (header.number >= expected) highest_arrival_time_ = arrival_time;
  ack_.link_id = header.link_id;
  insert_number(header.number);
  has_new_packet_ = true;
  has_new_gap_ |= header.number > expected;
  if (urgency == AckUrgency::kNone) return;
  if (has_new_gap_) urgency = std::max(urgency, gap_urgency);
  deadline_ = std::min(deadline_, arrival_time + get_max_ack_delay(urgency));
}

void AckTracker::insert_number(PacketNumber number) {
  AckRanges& ranges = ack_.ranges;
  auto range = std::ranges::find_if(
      ranges, [&](const PacketRange& candidate) { return candidate.first <= number + 1; });
  if (range != ranges.end() && number <= range->last + 1) {
    range->first = std::min(range->first, number);
    range->last = std::max(range->last, number);
    if (const auto lower = range + 1; lower != ranges.end() && lower->last + 1 == range->first) {
      range->first = lower->first;
      ranges.erase(lower);
    }
    return;
  }
  const auto index = range - ranges.begin();
  if (ranges.size() == kMaxAckRangeCount) {
    if (range == ranges.end()) return;
    ranges.pop_back();
  }
  ranges.insert(ranges.begin() + index, {number, number});
}

void AckTracker::write_ack(std::string& packet, std::size_t max_size, const ReceiverLoad& load,
                           MonotonicTime now) {
  ack_.load = load;
  ack_.delay = now - highest_arrival_time_;
  if (!try_append_ack(packet, ack_, max_size)) return;
  has_new_packet_ = false;
  has_new_gap_ = false;
  deadline_ = MonotonicTime::max();
}

}  // namespace vmesh::link
