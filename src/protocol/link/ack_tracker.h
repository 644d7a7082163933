#pragma once

#include <cstddef>
#include <string>

#include "link/packet.h"

namespace vmesh::link {

// Records which packets have arrived, and decides when to acknowledge them.
class AckTracker {
 public:
  void record_packet(const PacketHeader& header, std::size_t size, MonotonicTime arrival_time);
  // Appends an acknowledgement if a packet has arrived since the last one, and if it fits.
  void write_ack(std::string& packet, std::size_t max_size, Duration processing_delay,
                 MonotonicTime now);
  // When an acknowledgement needs a packet of its own.
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

 private:
  void insert_number(PacketNumber number);

  AckFrame ack_;
  MonotonicTime highest_arrival_time_;
  bool has_new_packet_ = false;
  std::size_t unacked_bytes_ = 0;  // Of packets that need an acknowledgement.
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace vmesh::link
