#pragma once

#include <cstddef>
#include <string>

#include "link/packet.h"

namespace vmesh::link {

// Records which packets have arrived, and decides when to acknowledge them.
class AckTracker {
 public:
  void record_packet(const PacketHeader& header, MonotonicTime arrival_time);
  // Appends an acknowledgement if a packet has arrived since the last one, and if it fits.
  void write_ack(std::string& packet, MonotonicTime now);
  // When an acknowledgement needs a packet of its own.
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

 private:
  void insert_number(PacketNumber number);

  AckFrame ack_;
  MonotonicTime highest_arrival_time_;
  bool has_new_packet_ = false;
  std::size_t urgent_packet_count_ = 0;  // Unacknowledged packets that need an acknowledgement.
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace vmesh::link
