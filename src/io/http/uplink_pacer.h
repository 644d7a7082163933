#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "core/time.h"

namespace vmesh::http {

// A token bucket for all of a node's outbound traffic. It runs just below the uplink's rate, so the
// uplink's own queue stays short. Reservations start in the order of the calls. Thread-safe.
class UplinkPacer {
 public:
  // With `uplink_bps` = 0, nothing waits.
  explicit UplinkPacer(std::uint64_t uplink_bps);

  void set_rate(double uplink_bps);  // Above 0.

  // Returns the earliest time at which `size` bytes may be sent to viewers.
  [[nodiscard]] MonotonicTime reserve_bytes(std::size_t size, MonotonicTime now);
  // Records bytes that were sent to peers. They delay viewers, which keep a quarter of the rate.
  // Takes no lock, so the log core never waits for a viewer thread.
  void charge_peer_bytes(std::size_t size, MonotonicTime now);

  // The size of one reservation: a few milliseconds of the uplink.
  [[nodiscard]] std::size_t get_quantum_size() const;

 private:
  // Returns the transmission time of `size` bytes.
  Duration add_bytes(std::size_t size, MonotonicTime now);

  std::atomic<double> bytes_per_second_;
  std::atomic<MonotonicTime> drain_time_ = kDistantPast;  // When all recorded bytes will be sent.
  std::mutex mutex_;
  MonotonicTime guaranteed_time_ = kDistantPast;  // The next reservation starts no later.
};

}  // namespace vmesh::http
