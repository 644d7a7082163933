#pragma once

#include <map>

#include "delivery/overload/egress_limiter.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// Measures the uplink's queue on the links to peers, and from that its rate.
class UplinkMeter {
 public:
  explicit UplinkMeter(Context& context);

  void handle_resource_sample(const ResourceSample& sample);
  // Makes the link to `peer` one of those that measure the queue.
  void record_peer(const NodeId& peer);

  [[nodiscard]] const EgressLimiter& get_estimate() const { return egress_limiter_; }

  // The lowest of the links at their last measurement.
  [[nodiscard]] double get_loss_ratio() const { return loss_ratio_; }

 private:
  struct Peer {
    Duration round_trip{};  // At the last sample.
    // Unlike the link's, it excludes a queue that viewers have built gradually.
    Duration base_round_trip{};
    MonotonicTime add_time;
  };

  // Sets the queueing delay and the loss that all links with a new measurement share.
  void measure_uplink(EgressLimiter::Sample& sample);
  // Makes the links to a few nodes of other cabinets measure their round trip.
  void send_probes();

  Context& context_;
  EgressLimiter egress_limiter_;
  std::map<NodeId, Peer> peers_;
  double loss_ratio_ = 0;
  MonotonicTime backlog_time_ = kDistantPast;  // Of the last sample with viewers' bytes waiting.
  Timer probe_timer_{context_.get_timers(), [this] { send_probes(); }};
};

}  // namespace vmesh::delivery
