#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "delivery/overload/burst_meter.h"
#include "delivery/overload/confirmation_meter.h"
#include "delivery/overload/congestion_filter.h"
#include "delivery/overload/rate_meter.h"
#include "delivery/overload/uplink_meter.h"
#include "runtime/context.h"
#include "runtime/inputs.h"
#include "runtime/queue_meter.h"

namespace vmesh::delivery {

enum class Trigger : std::uint8_t {
  kUplink,         // Egress as a share of the uplink's rate.
  kViewerThreads,  // The share of their time that playing viewers take.
  // The standing delays of queues, which also grow when others fill a resource that the node
  // shares.
  kViewerQueue,
  kDeliveryCore,  // It also follows its thread's share of one core.
  kLogCore,
  kNetwork,
  kBarriers,
  kHandshakes,
};
inline constexpr std::array<std::string_view, 8> kTriggerNames{
    "uplink",   "viewer_threads", "viewer_queue", "delivery_core",
    "log_core", "network",        "barriers",     "handshakes"};

// The triggers of the OverloadManager. Each gives a pressure, which is 1 for a full resource. It
// only measures, and decides nothing.
class LoadTriggers {
 public:
  explicit LoadTriggers(Context& context) : context_(context), uplink_(context) {}

  void handle_resource_sample(const ResourceSample& sample);
  void record_peer(const NodeId& peer) { uplink_.record_peer(peer); }
  [[nodiscard]] ConfirmationMeter& get_confirmations() { return confirmations_; }
  void set_log_delay(Duration delay) { log_delay_ = delay; }

  [[nodiscard]] double get_pressure(Trigger trigger) const {
    return pressures_.at(static_cast<std::size_t>(trigger));
  }
  [[nodiscard]] const auto& get_pressures() const { return pressures_; }
  // The highest from kViewerQueue to kBarriers. Handshakes have a budget of their own.
  [[nodiscard]] double get_queue_pressure() const;
  // The same without kBarriers.
  [[nodiscard]] double get_local_pressure() const;
  // The present delay of the barriers or the network, over that at `target_pressure`. It rises
  // seconds before a queue stands.
  [[nodiscard]] double get_delay_ratio(double target_pressure) const;

  // Utilization is the higher of kUplink and kViewerThreads, over the last 2 s. Unlike a queue's
  // pressure, it is proportional to the viewers' load.
  [[nodiscard]] double get_utilization() const;
  // Ignores a peak of a few seconds, as when viewers refill their buffers after a failover.
  [[nodiscard]] double get_sustained_utilization() const;
  // Both without the handshakes that delay segments.
  [[nodiscard]] double get_playing_utilization() const;
  [[nodiscard]] double get_sustained_playing_utilization() const;
  // The part of the utilization that stays when viewers step down: egress to peers.
  [[nodiscard]] double get_peer_utilization() const;

  [[nodiscard]] Duration get_log_delay() const { return log_delay_; }
  // How long the oldest segment has waited to be sent.
  [[nodiscard]] Duration get_segment_delay() const { return segment_delay_; }
  // True if segments wait so long that demand exceeds the capacity, which a utilization cannot
  // show.
  [[nodiscard]] bool is_saturated() const;
  // For how long that has been true without a pause.
  [[nodiscard]] Duration get_saturation_duration() const;
  // True if the viewer threads are busier than the uplink.
  [[nodiscard]] bool is_cpu_bound() const {
    return playing_time_.get_rate() > uplink_time_.get_rate();
  }
  // True if relayed bytes, and not viewers or the number of messages, take most of the CPU time.
  [[nodiscard]] bool is_relaying_bytes() const;
  // True while the delivery core and the viewer threads take more CPU time than the log core.
  [[nodiscard]] bool is_delivery_dominant() const {
    return delivery_time_.get_rate() + cpu_time_.get_rate() > log_time_.get_rate();
  }
  // The viewer threads' part of the CPU time of those three.
  [[nodiscard]] double get_viewer_cpu_share() const;
  [[nodiscard]] double get_handshake_rate() const { return handshakes_.get_rate(); }
  // The part of the viewer threads' CPU time that goes to TLS handshakes, and to the joins that
  // follow them.
  [[nodiscard]] double get_handshake_cpu_share() const;
  // Of the delivery core and the viewer threads. Above 0.
  [[nodiscard]] double get_used_cores() const;
  // The CPU that the viewer threads get while they all have work.
  [[nodiscard]] double get_capacity_cores() const;
  // The egress at a utilization of 1.
  [[nodiscard]] double get_capacity_bps() const;
  [[nodiscard]] double get_egress_bps() const { return egress_.get_rate(); }
  [[nodiscard]] double get_egress_limit_bps() const {
    return uplink_.get_estimate().get_limit_bps();
  }
  [[nodiscard]] double get_received_bps() const { return ingress_.get_rate(); }

 private:
  void update_rates(const ResourceSample& sample);
  void update_pressures(const ResourceSample& sample);

  Context& context_;
  UplinkMeter uplink_;
  std::array<double, kTriggerNames.size()> pressures_{};
  double egress_bits_total_ = 0;
  double uplink_seconds_total_ = 0;            // The time that the egress takes at the limit.
  Duration waiting_time_total_{};              // With segments waiting, and no work for them.
  Duration provisional_waiting_time_total_{};  // The part of it due to a provisional limit.
  RateMeter egress_;
  RateMeter peer_egress_;
  RateMeter ingress_;
  RateMeter uplink_time_;
  RateMeter server_time_;
  RateMeter playing_time_;
  RateMeter active_time_;
  RateMeter cpu_time_;
  RateMeter delivery_time_;
  RateMeter log_time_;
  RateMeter handshakes_;
  RateMeter requests_;
  QueueMeter request_queue_;
  QueueMeter response_queue_;
  BurstMeter response_bursts_;
  QueueMeter handshake_queue_;
  QueueMeter network_queue_;
  ConfirmationMeter confirmations_;
  CongestionFilter congestion_filter_;
  WaitTotals network_waits_;  // One per sample.
  Duration present_network_delay_{};
  Duration log_delay_{};
  Duration segment_delay_{};
  MonotonicTime saturation_start_time_ = kDistantPast;
  MonotonicTime saturation_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
