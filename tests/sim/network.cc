#include "sim/network.h"

#include <algorithm>

namespace vmesh::sim {
namespace {

constexpr Duration kRetransmissionInterval = 50ms;
constexpr Duration kPeerRetransmissionTimeout = 3s;
constexpr Duration kInitialBackoff = 200ms;  // Linux's minimum retransmission timeout.
constexpr int kMaxBackoffExponent = 3;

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

void Network::send_to_peer(Address source, Address destination, Lane lane, Task deliver) {
  Random& random = environment_.get_random();
  const auto send_late = [&](Task task) {
    if (is_blocked(source, destination)) return;
    environment_.schedule(random.draw_duration(0s, noise_.max_delay), std::move(task));
  };
  if (random.draw_bool(noise_.duplication_probability)) send_late(deliver);
  if (random.draw_bool(noise_.loss_probability)) return;
  if (random.draw_bool(noise_.delay_probability)) return send_late(std::move(deliver));
  if (lane == Lane::kDatagram) return send_packet(source, destination, std::move(deliver));

  std::shared_ptr<Stream>& stream = peer_streams_[{source, destination, lane}];
  if (!stream) {
    stream = std::make_shared<Stream>(Stream{
        .source = source,
        .destination = destination,
        .retransmission_timeout = scenario_.streams_retransmit ? kPeerRetransmissionTimeout : 0s,
        .reconnects = true});
  }
  send_on_stream(stream, std::move(deliver));
}

void Network::send_packet(Address source, Address destination, Task deliver) {
  if (!draw_loss(source, destination)) environment_.schedule(draw_delay(), std::move(deliver));
}

void Network::send_on_stream(const std::shared_ptr<Stream>& stream, Task deliver) {
  if (stream->is_broken) return;
  if (!stream->reconnects) client_streams_.insert(stream);
  const Duration delay = draw_delay() + std::exchange(stream->initial_delay, {});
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
      stream->is_broken = !stream->reconnects;
      return stream->queue.clear();
    }
  } else if (draw_loss(stream->source, stream->destination)) {
    delay = kInitialBackoff * (1 << std::min(stream->backoff_count++, kMaxBackoffExponent));
  } else if (!stream->is_paused) {
    stream->backoff_count = 0;
    // The message stays queued while it runs, so that a nested send schedules no second drain.
    std::exchange(stream->queue.front().second, {})();
    stream->queue.pop_front();
    if (stream->queue.empty()) return;
    delay =
        std::max(stream->queue.front().first - now,
                 get_maximum(stream->source, stream->destination, &Partition::message_interval));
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

Duration Network::draw_delay() {
  return environment_.get_random().draw_duration(scenario_.network_delay,
                                                 scenario_.network_delay * 3 / 2);
}

}  // namespace vmesh::sim
