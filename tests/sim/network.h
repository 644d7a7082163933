#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "runtime/effects.h"
#include "sim/environment.h"
#include "sim/scenario.h"

namespace vmesh::sim {

// Processes have addresses from 0.
using Address = int;
inline constexpr Address kClientAddress = -1;
inline constexpr Address kStoreAddress = -2;

// Drops the packets between `inside` and `outside` in the given directions.
struct Partition {
  std::set<Address> inside;
  std::set<Address> outside;  // Empty selects every other address.
  bool blocks_inbound = true;
  bool blocks_outbound = true;
  bool blocks_clients = true;
  // Below 1, each packet is dropped independently, and streams back off after each loss.
  double loss_probability = 1;
  Duration message_interval{};  // Limits the rate of each stream, but not that of datagrams.
};

// Applies to each peer message on every lane. A delayed message is reordered.
struct NetworkNoise {
  double loss_probability = 0;
  double duplication_probability = 0;
  double delay_probability = 0;
  Duration max_delay{};
};

// One direction of a TCP connection.
struct Stream {
  Address source = 0;
  Address destination = 0;
  // A connection whose oldest message is blocked for longer drops its queue.
  Duration retransmission_timeout{};
  bool reconnects = false;  // Otherwise it also drops every later message.
  bool is_broken = false;
  bool is_paused = false;  // The receiver does not read.
  Duration initial_delay{};
  int backoff_count = 0;                             // Consecutive losses of the oldest message.
  std::deque<std::pair<MonotonicTime, Task>> queue;  // With each message's earliest arrival.
};

// Decides whether and when a message arrives. A message is the task that delivers it.
class Network {
 public:
  Network(Environment& environment, const Scenario& scenario)
      : environment_(environment), scenario_(scenario) {}
  // A queued message of a client owns its connection, which owns the queue.
  virtual ~Network() {
    for (const auto& stream : client_streams_) stream->queue.clear();
  }
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;

  virtual void send_to_peer(Address source, Address destination, Lane lane, Task deliver);
  // Delivers at most once, without noise.
  virtual void send_packet(Address source, Address destination, Task deliver);
  void send_on_stream(const std::shared_ptr<Stream>& stream, Task deliver);

  // Returns an id for remove_partition.
  [[nodiscard]] std::uint64_t add_partition(Partition partition);
  void remove_partition(std::uint64_t partition_id) { partitions_.erase(partition_id); }
  void set_noise(const NetworkNoise& noise) { noise_ = noise; }

 private:
  // Returns the largest `field` of the partitions between the addresses, or 0.
  template <typename Value>
  [[nodiscard]] Value get_maximum(Address source, Address destination,
                                  Value Partition::*field) const;
  [[nodiscard]] bool is_blocked(Address source, Address destination) const;
  [[nodiscard]] bool draw_loss(Address source, Address destination);
  [[nodiscard]] Duration draw_delay();
  void drain_stream(const std::shared_ptr<Stream>& stream);

  Environment& environment_;
  const Scenario& scenario_;
  NetworkNoise noise_;
  std::map<std::uint64_t, Partition> partitions_;
  std::uint64_t partition_count_ = 0;
  std::map<std::tuple<Address, Address, Lane>, std::shared_ptr<Stream>> peer_streams_;
  std::set<std::shared_ptr<Stream>> client_streams_;
};

}  // namespace vmesh::sim
