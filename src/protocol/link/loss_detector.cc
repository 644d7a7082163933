#include "link/loss_detector.h"

#include <algorithm>
#include <utility>

#include "core/error.h"

namespace vmesh::link {
namespace {

using State = SentPacket::State;

constexpr std::size_t kMinCapacity = 8;
constexpr std::size_t kMaxIdleCapacity = 512;
constexpr Duration kTimerGranularity = 2ms;
constexpr Duration kMaxSampledAckDelay = 300ms;
// Enough to replace a burst of losses at the tail, without repeating a window to a paused peer.
constexpr std::size_t kMaxTimeoutCount = 48;

// From then on, a missing acknowledgement of `packet` counts as silence.
MonotonicTime get_wait_start_time(const SentPacket& packet) {
  return std::max(packet.send_time, packet.ack_due_time - get_max_ack_delay(AckUrgency::kDelayed));
}

}  // namespace

void LossDetector::record_packet(SentPacket packet) {
  if (!packet.shards.empty()) bytes_in_flight_ += packet.size;
  packet.ack_due_time = packet.urgency == AckUrgency::kNone
                            ? MonotonicTime::max()
                            : packet.send_time + get_max_ack_delay(packet.urgency);
  for (auto earlier = packets_.rbegin();
       earlier != packets_.rend() && earlier->ack_due_time > packet.ack_due_time; ++earlier) {
    earlier->ack_due_time = packet.ack_due_time;
  }
  if (packets_.full()) packets_.set_capacity(std::max(kMinCapacity, 2 * packets_.size()));
  packets_.push_back(std::move(packet));
  skip_resolved_packets();
}

std::optional<Duration> LossDetector::handle_ack(const AckFrame& ack, MonotonicTime arrival_time) {
  const PacketNumber highest = ack.ranges.front().last;
  if (highest >= get_next_number()) {
    throw Error("bad_message", "acknowledged packet_number={}, expected less than {}", highest,
                get_next_number());
  }
  std::optional<Duration> round_trip;
  if (highest >= std::max(acked_limit_, first_number_)) {
    acked_limit_ = highest + 1;
    acked_send_time_ = packets_[highest - first_number_].send_time;
    timeout_count_ = 0;
    stall_time_.reset();
    estimator_.record_ack(arrival_time);
    // The two clocks may differ in rate, so a long delay makes the sample useless.
    if (ack.delay <= kMaxSampledAckDelay) {
      round_trip = std::max(arrival_time - acked_send_time_ - ack.delay, Duration::zero());
      estimator_.record_round_trip(*round_trip);
    }
    reordering_delay_ -= reordering_delay_ / 256;
  }
  auto known = acked_ranges_.begin();
  for (const PacketRange& range : ack.ranges) {
    // Consecutive acknowledgements mostly repeat each other.
    while (known != acked_ranges_.end() && known->first > range.first) ++known;
    const PacketNumber known_limit = known == acked_ranges_.end() ? 0 : known->last + 1;
    for (PacketNumber number = std::max({range.first, first_number_, known_limit});
         number <= range.last; ++number) {
      SentPacket& packet = packets_[number - first_number_];
      if (packet.state == State::kAcked) continue;
      if (packet.state == State::kOvertaken) {
        const Duration base = estimator_.get_round_trip();
        reordering_delay_ =
            std::max(reordering_delay_, std::min(arrival_time - packet.send_time - base, base));
      }
      resolve_packet(packet, State::kAcked);
    }
  }
  acked_ranges_ = ack.ranges;
  skip_resolved_packets();
  return round_trip;
}

void LossDetector::detect_losses(MonotonicTime now) {
  while (get_deadline() <= now) {
    SentPacket& packet = packets_[oldest_number_ - first_number_];
    const bool is_overtaken = oldest_number_ < acked_limit_;
    packet.follows_delivery = oldest_number_ == first_number_ ||
                              packets_[oldest_number_ - first_number_ - 1].state == State::kAcked;
    if (!is_overtaken) {
      ++timeout_count_;
      stall_time_ = stall_time_.value_or(get_wait_start_time(packet));
    }
    resolve_packet(packet, is_overtaken ? State::kOvertaken : State::kTimedOut);
    skip_resolved_packets();
  }
  retire_packets(now);
  // The first loss that this records shortens the timeout of the packets in flight.
  if (get_deadline() <= now) detect_losses(now);
}

void LossDetector::abandon_packets() {
  for (SentPacket& packet : packets_) {
    if (packet.state == State::kInFlight) resolve_packet(packet, State::kTimedOut);
    packet.shards.clear();
  }
  skip_resolved_packets();
}

MonotonicTime LossDetector::get_deadline() const {
  return oldest_number_ == get_next_number() ? MonotonicTime::max() : get_loss_time(oldest_number_);
}

MonotonicTime LossDetector::get_loss_time(PacketNumber number) const {
  const SentPacket& packet = packets_[number - first_number_];
  const Duration delay = estimator_.get_round_trip() + reordering_delay_ + kTimerGranularity;
  if (number < acked_limit_) return packet.send_time + delay;
  // On a clean link, or under load, the packets are more likely late than lost.
  const bool expects_loss = estimator_.has_recent_loss() && load_delay_ == Duration::zero();
  if (timeout_count_ >= (expects_loss ? kMaxTimeoutCount : 1)) {
    return get_wait_start_time(packet) + kMaxPacketAge;
  }
  return packet.ack_due_time + delay + 4 * estimator_.get_round_trip_variation() + load_delay_;
}

void LossDetector::resolve_packet(SentPacket& packet, State state) {
  if (std::exchange(packet.state, state) == State::kInFlight && !packet.shards.empty()) {
    bytes_in_flight_ -= packet.size;
  }
  state == State::kAcked ? listener_.handle_delivery(packet) : listener_.handle_loss(packet);
}

void LossDetector::skip_resolved_packets() {
  for (; oldest_number_ < get_next_number(); ++oldest_number_) {
    const SentPacket& packet = packets_[oldest_number_ - first_number_];
    if (packet.state == State::kInFlight && !packet.shards.empty()) return;
  }
}

// A packet counts as lost once packets that were sent a round trip later have been acknowledged.
void LossDetector::retire_packets(MonotonicTime now) {
  const MonotonicTime limit = std::max(
      acked_send_time_ - estimator_.get_round_trip() - kTimerGranularity, now - kMaxPacketAge);
  for (; first_number_ < oldest_number_; ++first_number_) {
    const SentPacket& packet = packets_.front();
    const bool is_lost = packet.state != State::kAcked;
    if (is_lost && packet.send_time >= limit) return;
    // The peer acknowledges an acknowledgement only if it has something to send, and a probe or a
    // large packet may exceed the path's MTU.
    if (!is_lost || (first_number_ < acked_limit_ &&
                     packet.size <= (packet.shards.empty() ? kBasePacketSize : kWidePacketSize))) {
      estimator_.record_outcome(packet.send_time, packet.size, is_lost);
    }
    packets_.pop_front();
  }
  if (packets_.capacity() > kMaxIdleCapacity && packets_.size() < packets_.capacity() / 16) {
    packets_.set_capacity(packets_.capacity() / 4);
  }
}

}  // namespace vmesh::link
