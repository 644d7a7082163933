#pragma once

#include <cstddef>
#include <optional>

#include "link/packet.h"

namespace vmesh::link {

// Finds out which of the three packet sizes a path carries, by probes and from the fate of packets.
class PathMtu {
 public:
  void record_shard_packet() { ++shard_packet_count_; }
  void handle_delivery(std::size_t size, MonotonicTime send_time);
  void handle_loss(std::size_t size, MonotonicTime send_time);
  // Returns the size of a probe that is due, which the caller must then send.
  [[nodiscard]] std::optional<std::size_t> take_probe(bool is_clean);

  [[nodiscard]] bool passes_wide_packets() const { return passes_wide_packets_; }
  // Large packets save CPU time, but parity could not replace one, so they need a clean link.
  [[nodiscard]] std::size_t get_max_size(bool is_clean) const;

 private:
  static constexpr std::size_t kMinProbeInterval = 32;

  bool passes_wide_packets_ = false;
  bool passes_large_packets_ = false;
  std::size_t shard_packet_count_ = 0;              // Since the last probe.
  std::size_t probe_interval_ = kMinProbeInterval;  // In such packets.
  MonotonicTime proof_time_ = kDistantPast;  // When the latest delivered wide packet was sent.
  std::size_t wide_loss_count_ = 0;          // Of those sent later.
};

}  // namespace vmesh::link
