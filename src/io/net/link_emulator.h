#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>

#include "runtime/effects.h"
#include "system/faults.h"

namespace vmesh::net {

// A frame before its encryption. A datagram carries only the payload of the frame.
struct Packet {
  NodeId destination;
  Lane lane = Lane::kStream;
  std::string bytes;
};

// Applies emulated delay, jitter and loss to outbound packets. A stream lane keeps its order, and a
// loss delays it as a retransmission would. Performs no I/O. Not thread-safe.
class LinkEmulator {
 public:
  static constexpr Duration kRetransmissionTimeout = 200ms;
  static constexpr int kMaxRetransmissionCount = 6;  // The packet is dropped after that many.
  static constexpr std::size_t kMaxHeldBytes = std::size_t{256} << 20;

  explicit LinkEmulator(std::uint64_t seed) : random_(seed) {}

  void set_faults(EmulatedFaults faults) { faults_ = std::move(faults); }
  [[nodiscard]] const EmulatedFaults& get_faults() const { return faults_; }

  // Returns `packet` if it may leave now. Otherwise holds or drops it.
  [[nodiscard]] std::optional<Packet> submit_packet(Packet packet, bool is_in_own_cabinet,
                                                    MonotonicTime now);

  [[nodiscard]] std::optional<MonotonicTime> get_next_release_time() const;
  [[nodiscard]] std::optional<Packet> take_due_packet(MonotonicTime now);

 private:
  struct HeldStream {
    MonotonicTime last_release_time;
    std::size_t packet_count = 0;
  };

  // Returns nothing if the packet is lost.
  [[nodiscard]] std::optional<Duration> draw_delay(Lane lane);

  EmulatedFaults faults_;
  std::mt19937_64 random_;
  std::multimap<MonotonicTime, Packet> held_packets_;
  std::map<std::pair<NodeId, Lane>, HeldStream> held_streams_;
  std::size_t held_bytes_ = 0;
};

}  // namespace vmesh::net
