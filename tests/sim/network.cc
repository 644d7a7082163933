#include "sim/network.h"

#include <algorithm>

namespace vmesh::sim {
namespace {

constexpr Duration kRetransmissionInterval = 50ms;
constexpr Duration kMaxQueueDelay = 500ms;
constexpr Duration kMeanBurstDuration = 10ms;
constexpr std::size_t kPacketOverhead = 75;  // The headers of DTLS, UDP and IPv4.

bool is_separated(const Partition& partition, Address inner, Address outer) {
  return partition.inside.contains(inner) && !partition.inside.contains(outer) &&
         (partition.outside.empty() || partition.outside.contains(outer)) &&
         (partition.blocks_clients || outer != kClientAddress);
}

}  // namespace

template <typename Value>
Value Network::get_maximum(Address source, Address destination, Value Partition::*field) const {
  Value maximum{};
  for (const auto& [partition_id, partition] : partitions_) {
    if ((partition.blocks_outbound && is_separated(partition, source, destination)) ||
        (partition.blocks_inbound && is_separated(partition, destination, source))) {
      maximum = std::max(maximum, partition.*field);
    }
  }
  return maximum;
}

bool Network::apply_noise(Address source, Address destination, const Task& deliver) {
  Random& random = environment_.get_random();
  const auto send_late = [&] {
    if (is_blocked(source, destination)) return;
    environment_.schedule(random.draw_duration(0s, noise_.max_delay), deliver);
  };
  if (random.draw_bool(noise_.duplication_probability)) send_late();
  if (random.draw_bool(noise_.loss_probability)) return false;
  if (!random.draw_bool(noise_.delay_probability)) return true;
  send_late();
  return false;
}

void Network::send_link_packet(Address source, Address destination, std::size_t size,
                               Task deliver) {
  const MonotonicTime now = environment_.get_time();
  Path& path = paths_[{source, destination}];
  Duration queue_delay = std::max(path.drain_time - now, Duration::zero());
  if (const double rate = get_maximum(source, destination, &Partition::bytes_per_second);
      rate > 0) {
    if (queue_delay > kMaxQueueDelay) return;
    queue_delay += from_seconds(static_cast<double>(size + kPacketOverhead) / rate);
    path.drain_time = now + queue_delay;
  }
  queue_delay += get_maximum(source, destination, &Partition::queue_delay);
  if (draw_uplink_loss(path) || draw_loss(source, destination)) return;
  path.arrival_time = std::max(now + queue_delay + draw_delay(),
                               scenario_.reorders_packets ? now : path.arrival_time);
  pass_queues(source, destination, path.arrival_time - now, std::move(deliver));
}

void Network::send_packet(Address source, Address destination, Task deliver) {
  if (draw_loss(source, destination)) return;
  pass_queues(source, destination, draw_delay(), std::move(deliver));
}

PacketQueue* Network::find_queue(Address address) const {
  const auto entry = queues_.find(address);
  return entry == queues_.end() ? nullptr : entry->second;
}

void Network::add_leading_packets(Address source, std::size_t count) {
  PacketQueue* queue = find_queue(source);
  if (queue != nullptr) std::ignore = queue->try_add_packets(count, environment_.get_time());
}

void Network::pass_queues(Address source, Address destination, Duration delay, Task deliver) {
  PacketQueue* egress = find_queue(source);
  PacketQueue* ingress = find_queue(destination);
  if (egress == ingress) return environment_.schedule(delay, std::move(deliver));
  const auto add_packet = [this](PacketQueue* queue) {
    return queue == nullptr ? Duration::zero() : queue->try_add_packets(1, environment_.get_time());
  };
  const std::optional<Duration> egress_wait = add_packet(egress);
  if (!egress_wait) return;
  environment_.schedule(*egress_wait + delay,
                        [this, add_packet, ingress, deliver = std::move(deliver)]() mutable {
                          if (const std::optional<Duration> wait = add_packet(ingress)) {
                            environment_.schedule(*wait, std::move(deliver));
                          }
                        });
}

void Network::send_on_stream(const std::shared_ptr<Stream>& stream, Task deliver) {
  if (stream->is_broken) return;
  client_streams_.insert(stream);
  Duration delay = draw_delay() + std::exchange(stream->initial_delay, {});
  for (const Address address : {stream->source, stream->destination}) {
    add_leading_packets(address, 1);
    if (const PacketQueue* queue = find_queue(address)) {
      delay += queue->get_delay(environment_.get_time());
    }
  }
  stream->queue.emplace_back(environment_.get_time() + delay, std::move(deliver));
  if (stream->queue.size() == 1) {
    environment_.schedule(delay, [this, stream] { drain_stream(stream); });
  }
}

void Network::drain_stream(const std::shared_ptr<Stream>& stream) {
  const MonotonicTime now = environment_.get_time();
  Duration delay = kRetransmissionInterval;
  if (is_blocked(stream->source, stream->destination)) {
    if (now - stream->queue.front().first >= stream->retransmission_timeout) {
      stream->is_broken = true;
      return stream->queue.clear();
    }
  } else if (!stream->is_paused) {
    // The message stays queued while it runs, so that a nested send schedules no second drain.
    std::exchange(stream->queue.front().second, {})();
    stream->queue.pop_front();
    if (stream->queue.empty()) return;
    delay = stream->queue.front().first - now;
  }
  environment_.schedule(delay, [this, stream] { drain_stream(stream); });
}

std::uint64_t Network::add_partition(Partition partition) {
  partitions_.emplace(++partition_count_, std::move(partition));
  return partition_count_;
}

bool Network::is_blocked(Address source, Address destination) const {
  return get_maximum(source, destination, &Partition::loss_probability) >= 1;
}

bool Network::draw_loss(Address source, Address destination) {
  const double probability = get_maximum(source, destination, &Partition::loss_probability);
  return probability >= 1 || (probability > 0 && environment_.get_random().draw_bool(probability));
}

bool Network::draw_uplink_loss(Path& path) {
  const UplinkLoss& loss = scenario_.uplink_loss;
  Random& random = environment_.get_random();
  if (!loss.comes_in_bursts) return loss.probability > 0 && random.draw_bool(loss.probability);
  while (path.burst_end_time <= environment_.get_time()) {
    path.burst_start_time =
        path.burst_end_time +
        random.draw_duration(0s,
                             from_seconds(to_seconds(2 * kMeanBurstDuration) / loss.probability));
    path.burst_end_time = path.burst_start_time + random.draw_duration(0s, 2 * kMeanBurstDuration);
  }
  return environment_.get_time() >= path.burst_start_time;
}

Duration Network::draw_delay() {
  return environment_.get_random().draw_duration(scenario_.network_delay,
                                                 scenario_.network_delay * 3 / 2);
}

}  // namespace vmesh::sim
