#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "sim/environment.h"
#include "sim/scenario.h"
#include "sim/shared_resources.h"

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
  double loss_probability = 1;  // Of each packet.
  double bytes_per_second = 0;  // If set, limits each path between two peers, after a queue.
  Duration queue_delay{};       // A standing queue, which each packet between two peers waits in.
};

// Applies to whole peer messages, which then bypass their link. A delayed message is reordered.
struct NetworkNoise {
  double loss_probability = 0;
  double duplication_probability = 0;
  double delay_probability = 0;
  Duration max_delay{};
};

// One direction of a client's TCP connection.
struct Stream {
  Address source = 0;
  Address destination = 0;
  // A connection whose oldest message is blocked for longer breaks.
  Duration retransmission_timeout{};
  bool is_broken = false;
  bool is_paused = false;  // The receiver does not read.
  Duration initial_delay{};
  std::deque<std::pair<MonotonicTime, Task>> queue;  // With each message's earliest arrival.
};

// Decides whether and when a packet or a message arrives. Each is the task that delivers it.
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

  // Otherwise peers have no links, and send each message with send_packet.
  [[nodiscard]] virtual bool carries_links() const { return true; }
  // May deliver late copies of a message. Returns false if the message must not also be sent.
  [[nodiscard]] bool apply_noise(Address source, Address destination, const Task& deliver);
  [[nodiscard]] bool has_noise() const { return noise_.max_delay > Duration::zero(); }
  // Adds the scenario's loss and the rate limits to send_packet.
  void send_link_packet(Address source, Address destination, std::size_t size, Task deliver);
  // Delivers at most once. Jitter may reorder packets.
  virtual void send_packet(Address source, Address destination, Task deliver);
  void send_on_stream(const std::shared_ptr<Stream>& stream, Task deliver);

  // The packets between `address` and the addresses of other queues, or of none, then pass `queue`.
  void attach_queue(Address address, PacketQueue& queue) { queues_[address] = &queue; }
  // Occupies the queue of `source` with `count` packets, which precede the next one.
  void add_leading_packets(Address source, std::size_t count);

  // Returns an id for remove_partition.
  [[nodiscard]] std::uint64_t add_partition(Partition partition);
  void remove_partition(std::uint64_t partition_id) { partitions_.erase(partition_id); }
  void set_noise(const NetworkNoise& noise) { noise_ = noise; }

 private:
  struct Path {
    MonotonicTime drain_time;    // Of the queue of a rate limit.
    MonotonicTime arrival_time;  // Of the last packet, without the hosts' queues.
    MonotonicTime burst_start_time;
    MonotonicTime burst_end_time;
  };

  // Returns the largest `field` of the partitions between the addresses, or 0.
  template <typename Value>
  [[nodiscard]] Value get_maximum(Address source, Address destination,
                                  Value Partition::*field) const;
  [[nodiscard]] bool is_blocked(Address source, Address destination) const;
  [[nodiscard]] bool draw_loss(Address source, Address destination);
  [[nodiscard]] bool draw_uplink_loss(Path& path);
  [[nodiscard]] Duration draw_delay();
  [[nodiscard]] PacketQueue* find_queue(Address address) const;
  // Runs `deliver` after `delay` and the waits in both hosts' queues, unless one is full.
  void pass_queues(Address source, Address destination, Duration delay, Task deliver);
  void drain_stream(const std::shared_ptr<Stream>& stream);

  Environment& environment_;
  const Scenario& scenario_;
  NetworkNoise noise_;
  std::map<std::uint64_t, Partition> partitions_;
  std::uint64_t partition_count_ = 0;
  std::map<std::pair<Address, Address>, Path> paths_;
  std::map<Address, PacketQueue*> queues_;
  std::set<std::shared_ptr<Stream>> client_streams_;
};

}  // namespace vmesh::sim
