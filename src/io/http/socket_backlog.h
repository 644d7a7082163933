#pragma once

#include <cstddef>
#include <unordered_map>

#include "core/time.h"

namespace vmesh::http {

// Measures the bytes that one worker has written to its sockets, and that viewers have not yet
// acknowledged. Bytes that were written before the egress limit fell are beyond the UplinkPacer, so
// this class paces them with SO_MAX_PACING_RATE. Not thread-safe.
class SocketBacklog {
 public:
  struct Measurement {
    std::size_t total_size = 0;
    // Both without stalled sockets.
    std::size_t unsent_size = 0;
    std::size_t in_flight_size = 0;
    std::size_t paced_size = 0;  // Sent by paced sockets since the previous measurement.
  };

  void record_write(int descriptor, std::size_t size, MonotonicTime now);
  // Call before `descriptor` is closed.
  void remove_socket(int descriptor);

  // MonotonicTime::max() while there is nothing to measure.
  [[nodiscard]] MonotonicTime get_next_measurement_time() const { return next_measurement_time_; }
  [[nodiscard]] Measurement measure_sockets(MonotonicTime now);
  // Divides `bytes_per_second` among the paced sockets. With `has_uplink_queue`, first paces each
  // socket until it has sent its present backlog, unless the total is small for that rate.
  void pace_sockets(double bytes_per_second, bool has_uplink_queue);
  [[nodiscard]] bool is_paced(int descriptor) const;

 private:
  struct Socket {
    MonotonicTime progress_time;  // When it was added, or last found to have sent bytes.
    std::size_t unsent_size = 0;
    std::size_t paced_size = 0;  // The part of unsent_size that remains to be paced.
    double pacing_rate = 0;      // In bytes per second. 0 is unlimited.
    bool is_stalled = false;     // The viewer does not read, so the socket does not use the uplink.
  };

  static void set_pacing_rate(int descriptor, Socket& socket, double bytes_per_second);

  std::unordered_map<int, Socket> sockets_;  // By descriptor.
  MonotonicTime next_measurement_time_ = MonotonicTime::max();
};

}  // namespace vmesh::http
