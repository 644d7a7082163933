#include "link/ack_tracker.h"

#include <algorithm>

namespace vmesh::link {
namespace {

constexpr std::size_t kMaxUnackedBytes = 48 << 10;

}  // namespace

void AckTracker::record_packet(const PacketHeader& header, std::size_t size,
                               MonotonicTime arrival_time) {
  const PacketNumber expected = ack_.ranges.empty() ? 0 : ack_.ranges.front().last + 1;
  if (header.number >= expected) highest_arrival_time_ = arrival_time;
  ack_.link_id = header.link_id;
  insert_number(header.number);
  has_new_packet_ = true;
  if (header.urgency == AckUrgency::kNone) return;
  unacked_bytes_ += size;
  const bool is_due = header.number > expected || unacked_bytes_ >= kMaxUnackedBytes;
  deadline_ = std::min(deadline_, arrival_time + (is_due ? 0s : get_max_ack_delay(header.urgency)));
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

void AckTracker::write_ack(std::string& packet, std::size_t max_size, Duration processing_delay,
                           MonotonicTime now) {
  ack_.processing_delay = processing_delay;
  ack_.delay = now - highest_arrival_time_;
  if (!has_new_packet_ || !try_append_ack(packet, ack_, max_size)) return;
  has_new_packet_ = false;
  unacked_bytes_ = 0;
  deadline_ = MonotonicTime::max();
}

}  // namespace vmesh::link
