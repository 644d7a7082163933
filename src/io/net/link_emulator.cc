#include "net/link_emulator.h"

#include <algorithm>

namespace vmesh::net {

std::optional<Packet> LinkEmulator::submit_packet(Packet packet, bool is_in_own_cabinet,
                                                  MonotonicTime now) {
  const bool is_affected = !is_in_own_cabinet || faults_.delays_own_cabinet;
  const auto delay = is_affected ? draw_delay(packet.lane) : Duration::zero();
  if (!delay) return std::nullopt;
  if (*delay == Duration::zero() && !held_streams_.contains({packet.destination, packet.lane})) {
    return packet;
  }
  if (held_bytes_ >= kMaxHeldBytes) return std::nullopt;
  MonotonicTime release_time = now + *delay;
  if (packet.lane != Lane::kDatagram) {
    HeldStream& stream = held_streams_[{packet.destination, packet.lane}];
    release_time = stream.last_release_time = std::max(release_time, stream.last_release_time);
    ++stream.packet_count;
  }
  held_bytes_ += packet.bytes.size();
  held_packets_.emplace(release_time, std::move(packet));
  return std::nullopt;
}

std::optional<MonotonicTime> LinkEmulator::get_next_release_time() const {
  if (held_packets_.empty()) return std::nullopt;
  return held_packets_.begin()->first;
}

std::optional<Packet> LinkEmulator::take_due_packet(MonotonicTime now) {
  if (held_packets_.empty() || held_packets_.begin()->first > now) return std::nullopt;
  Packet packet = std::move(held_packets_.extract(held_packets_.begin()).mapped());
  held_bytes_ -= packet.bytes.size();
  const auto stream = held_streams_.find({packet.destination, packet.lane});
  if (stream != held_streams_.end() && --stream->second.packet_count == 0) {
    held_streams_.erase(stream);
  }
  return packet;
}

std::optional<Duration> LinkEmulator::draw_delay(Lane lane) {
  Duration delay = faults_.delay + Duration(std::uniform_int_distribution<Duration::rep>(
                                       0, faults_.jitter.count())(random_));
  std::bernoulli_distribution is_lost(faults_.loss_probability);
  for (int retransmission_count = 0; is_lost(random_); ++retransmission_count) {
    if (lane == Lane::kDatagram || retransmission_count == kMaxRetransmissionCount) {
      return std::nullopt;
    }
    delay += kRetransmissionTimeout * (1 << retransmission_count);
  }
  return delay;
}

}  // namespace vmesh::net
