#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <optional>

#include "link/lane_sender.h"
#include "link/link_estimator.h"
#include "link/packet.h"

namespace vmesh::link {

struct SentPacket {
  enum class State : std::uint8_t { kInFlight, kAcked, kOvertaken, kTimedOut };

  MonotonicTime send_time;
  std::uint16_t size = 0;
  AckUrgency urgency = AckUrgency::kNone;
  State state = State::kInFlight;
  bool follows_delivery = false;  // Set when it is declared lost.
  bool has_levels = false;
  ShardIds shards;
  // send_time plus the peer's delay, which a later and more urgent packet shortens.
  MonotonicTime ack_due_time;
};

// Numbers the sent packets, and decides from acknowledgements and time which were delivered and
// which were lost. A packet that it has declared lost may still be acknowledged.
class LossDetector {
 public:
  // Packets are forgotten after this long.
  static constexpr Duration kMaxPacketAge = 3s;

  class Listener {
   public:
    virtual void handle_delivery(const SentPacket& packet) = 0;
    virtual void handle_loss(const SentPacket& packet) = 0;

   protected:
    ~Listener() = default;
  };

  // Both outlive this object.
  LossDetector(LinkEstimator& estimator, Listener& listener)
      : estimator_(estimator), listener_(listener) {}

  [[nodiscard]] PacketNumber get_next_number() const { return first_number_ + packets_.size(); }
  void record_packet(SentPacket packet);
  // Returns a sample of the round trip, if `ack` gives one. Throws Error("bad_message").
  std::optional<Duration> handle_ack(const AckFrame& ack, MonotonicTime arrival_time);
  // While `delay` is positive, timeouts are that much longer, and repeat one packet.
  void set_load_delay(Duration delay) { load_delay_ = delay; }
  void detect_losses(MonotonicTime now);
  // Declares every packet in flight lost. No acknowledgement then counts for its shards.
  void abandon_packets();

  // When detect_losses is due.
  [[nodiscard]] MonotonicTime get_deadline() const;
  [[nodiscard]] std::size_t get_bytes_in_flight() const { return bytes_in_flight_; }
  // The send time of the first packet that timed out since the last acknowledgement, plus the
  // delay that AckUrgency::kLazy has granted it.
  [[nodiscard]] std::optional<MonotonicTime> get_stall_time() const { return stall_time_; }

 private:
  [[nodiscard]] MonotonicTime get_loss_time(PacketNumber number) const;
  void resolve_packet(SentPacket& packet, SentPacket::State state);
  void skip_resolved_packets();
  void retire_packets(MonotonicTime now);

  LinkEstimator& estimator_;
  Listener& listener_;
  PacketNumber first_number_ = 0;
  boost::circular_buffer<SentPacket> packets_;    // From first_number_ on.
  PacketNumber oldest_number_ = 0;                // No earlier packet with shards is in flight.
  PacketNumber acked_limit_ = 0;                  // One above the highest acknowledged number.
  MonotonicTime acked_send_time_ = kDistantPast;  // Of that packet.
  AckRanges acked_ranges_;                        // Of the last acknowledgement.
  std::size_t bytes_in_flight_ = 0;               // Of packets with shards.
  Duration reordering_delay_{};                   // A decaying maximum.
  Duration load_delay_{};
  std::size_t timeout_count_ = 0;  // Since the last acknowledgement.
  std::optional<MonotonicTime> stall_time_;
};

}  // namespace vmesh::link
