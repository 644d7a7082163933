#pragma once

#include <map>

#include "delivery/overload/cpu_limiter.h"
#include "delivery/overload/egress_limiter.h"
#include "delivery/overload/rate_meter.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// The triggers of the overload controller. Utilization is the share of time for which viewers'
// requests occupy the node's scarcest resource, so one scale covers the uplink, the server threads
// and a CPU quota. Joins and handshakes do not count.
class LoadMonitor {
 public:
  explicit LoadMonitor(Context& context);

  void handle_resource_sample(const ResourceSample& sample);
  // Makes the link to `peer` one of those that measure the uplink's queue.
  void record_peer(const NodeId& peer);

  [[nodiscard]] double get_utilization() const;  // Of the last 2 s.
  // Ignores a peak of a few seconds, as when viewers refill their buffers after a failover.
  [[nodiscard]] double get_sustained_utilization() const;
  // Both without the handshakes that delay segments.
  [[nodiscard]] double get_playing_utilization() const;
  [[nodiscard]] double get_sustained_playing_utilization() const;
  // The part of the utilization that stays when viewers step down: egress to peers.
  [[nodiscard]] double get_peer_utilization() const;
  // True if demand exceeds the capacity, which a utilization cannot show.
  [[nodiscard]] bool is_saturated() const;
  // For how long that has been true without a pause.
  [[nodiscard]] Duration get_saturation_duration() const;
  // True if the viewer threads are busier than the uplink.
  [[nodiscard]] bool is_cpu_bound() const {
    return playing_time_.get_rate() > uplink_time_.get_rate();
  }
  // True while the delivery core and the viewer threads take more CPU time than the log core.
  [[nodiscard]] bool is_delivery_dominant() const {
    return delivery_time_.get_rate() + cpu_time_.get_rate() > log_time_.get_rate();
  }
  // The CPU that the viewer threads get while they all have work.
  [[nodiscard]] double get_capacity_cores() const;
  // The egress at a utilization of 1.
  [[nodiscard]] double get_capacity_bps() const;
  [[nodiscard]] double get_egress_bps() const { return egress_.get_rate(); }
  [[nodiscard]] double get_egress_limit_bps() const { return egress_limiter_.get_limit_bps(); }
  [[nodiscard]] double get_cpu_limit_cores() const { return cpu_limiter_.get_limit_cores(); }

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
  CpuLimiter cpu_limiter_;
  std::map<NodeId, Peer> peers_;
  MonotonicTime backlog_time_ = kDistantPast;  // Of the last sample with viewers' bytes waiting.
  Timer probe_timer_{context_.get_timers(), [this] { send_probes(); }};
  double egress_bits_total_ = 0;
  double uplink_seconds_total_ = 0;            // The time that the egress takes at the limit.
  Duration waiting_time_total_{};              // With segments waiting, and no work for them.
  Duration provisional_waiting_time_total_{};  // The part of it due to a provisional limit.
  RateMeter egress_;
  RateMeter peer_egress_;
  RateMeter uplink_time_;
  RateMeter server_time_;
  RateMeter playing_time_;
  RateMeter active_time_;
  RateMeter cpu_time_;
  RateMeter delivery_time_;
  RateMeter log_time_;
  MonotonicTime saturation_start_time_ = kDistantPast;
  MonotonicTime saturation_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
