#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <unordered_map>

#include "event_loop.h"

namespace vmesh::bench {

using Address = std::uint32_t;  // IPv4, in network byte order.

struct LinkSettings {
  struct Host {
    int cabinet = 0;
    Seconds extra_delay = 0;  // Of all its packets, also inside its cabinet.
  };

  std::unordered_map<Address, Host> hosts;
  // The rest applies one way, between cabinets.
  Seconds delay = 0;
  Seconds jitter = 0;  // Each packet is delayed by a uniform draw up to this.
  double loss_fraction = 0;
  Seconds mean_burst = 0;  // Of total loss on the sender's uplink; 0 for independent losses.
};

// Decides the fate of each packet. Performs no I/O.
class LinkModel {
 public:
  explicit LinkModel(std::uint64_t seed) : random_(seed) {}

  void set_settings(LinkSettings settings) { settings_ = std::move(settings); }

  // Returns the packet's arrival time, or nothing if it is lost. The arrival times of one pair of
  // addresses never fall, so jitter does not reorder. `now` must not fall.
  [[nodiscard]] std::optional<Seconds> send_packet(Address source, Address destination,
                                                   Seconds now);

 private:
  // The current or next run of total loss.
  struct Burst {
    Seconds start = 0;
    Seconds end = 0;
  };

  [[nodiscard]] bool draw_loss(Address source, Seconds now);

  LinkSettings settings_;
  std::mt19937_64 random_;
  std::unordered_map<Address, Burst> bursts_;
  std::unordered_map<std::uint64_t, Seconds> last_arrivals_;  // By source and destination.
};

}  // namespace vmesh::bench
