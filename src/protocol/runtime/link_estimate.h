#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "core/ids.h"
#include "core/time.h"
#include "runtime/queue_meter.h"

namespace vmesh {

// What the transport has measured of the path to one peer. Every network timeout derives from it.
// The defaults stand for a peer that has not answered yet.
struct LinkEstimate {
  Duration round_trip = 30ms;  // Smoothed, with queueing delay.
  Duration round_trip_variation = 10ms;
  Duration queue_delay{};  // Of a message to the peer: in the send queue and in the network.
  Duration network_queue_delay{};  // The part of queue_delay that the round trip shows.
  // The round trip without network_queue_delay. It rises to include a lasting queue of other
  // traffic. 0 before the first measurement.
  Duration base_round_trip{};
  // How long a message and its reply wait for the protocol threads at both ends. It is in none of
  // the fields above. A process that is short of CPU time is late, but has neither failed nor lost
  // the message, so a timeout that would repeat or move work must add this.
  Duration processing_delay{};
  // The queueing delay that most links of this process share, as behind a full uplink or in a
  // congested fleet. One slow peer does not raise it. Also set on the link of a node to itself.
  Duration congestion_delay{};
  Duration peer_congestion_delay{};  // The same, as the peer reports it of its own links.
  WaitTotals waits;       // Only of a node's link to itself: those of all messages for its thread.
  double loss_ratio = 0;  // Of recent packets to the peer. An outage is silence, not loss.
  std::uint64_t delivery_bytes_per_second = 0;
  // When the peer last acknowledged a new packet, which proves both directions of the path.
  MonotonicTime last_ack_time = kDistantPast;

  // The time within which a reply to a small message normally arrives.
  [[nodiscard]] Duration get_reply_timeout() const {
    return round_trip + 4 * round_trip_variation + processing_delay;
  }
  // The delay that load causes, at either process or in the network. More messages would add to it.
  [[nodiscard]] Duration get_load_delay() const {
    return processing_delay + std::max(congestion_delay, peer_congestion_delay);
  }
};

using LinkEstimateSource = std::function<LinkEstimate(const NodeId& peer)>;

}  // namespace vmesh
