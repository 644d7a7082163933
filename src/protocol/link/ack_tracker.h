#pragma once

#include <cstddef>
#include <string>

#include "link/packet.h"

namespace vmesh::link {

// Records which packets have arrived, and decides when to acknowledge them.
class AckTracker {
 public:
  // `urgency` may exceed that of the header. After a gap, it is at least `gap_urgency`.
  void record_packet(const PacketHeader& header, AckUrgency urgency, AckUrgency gap_urgency,
                     MonotonicTime arrival_time);
  // Appends an acknowledgement if it fits. Requires has_new_packet.
  void write_ack(std::string& packet, std::size_t max_size, const ReceiverLoad& load,
                 MonotonicTime now);
  [[nodiscard]] bool has_new_packet() const { return has_new_packet_; }
  // When an acknowledgement needs a packet of its own.
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

 private:
  void insert_number(PacketNumber number);

  AckFrame ack_;
  MonotonicTime highest_arrival_time_;
  bool has_new_packet_ = false;
  bool has_new_gap_ = false;
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace vmesh::link
