#include "delivery/overload/load_triggers.h"

#include <algorithm>
#include <utility>

#include "delivery/serving/playlist.h"

namespace vmesh::delivery {
namespace {

// A viewer that waits longer than a segment lasts loses buffer. Up to this delay that may be a
// finite peak, as after a cabinet loss, unless the node has been busy for a while.
constexpr Duration kSaturatedQueueDelay = 4s;
constexpr double kBusyUtilization = 0.85;
constexpr Duration kSaturationLifetime = 1s;
// A lower utilization is mostly fixed costs and preemption, and says little about the capacity.
constexpr double kMinMeasurableUtilization = 0.25;
constexpr double kMaxHandshakeCpuS = 1.5e-3;
// A thread with a core of its own has a short queue up to a higher utilization.
constexpr double kCpuShareOffset = 0.12;
constexpr double kMinLoadedPressure = 0.25;
constexpr double kMinUsedCores = 0.01;
// The standing delays at a pressure of 0.5.
constexpr Duration kThreadReferenceDelay = 9ms;
constexpr Duration kBurstReferenceDelay = 110ms;
constexpr Duration kNetworkReferenceDelay = 20ms;
constexpr Duration kBarrierReferenceDelay = 65ms;
constexpr Duration kHandshakeReferenceDelay = 100ms;
constexpr double kNetworkPeakFactor =
    2;  // Its present delay is a peak, and exceeds the standing one.
// Per CPU second of the delivery core. Bytes alone give ten times this, and small messages a tenth.
constexpr double kMinRelayedBits = 200e6;

// The utilization at which a queue with random arrivals has this mean wait.
double compute_pressure(Duration delay, Duration reference_delay) {
  return to_seconds(delay) / to_seconds(delay + reference_delay);
}

}  // namespace

void LoadTriggers::handle_resource_sample(const ResourceSample& sample) {
  const MonotonicTime now = context_.get_time();
  update_rates(sample);
  segment_delay_ = sample.viewer_queue_delay;
  const bool is_busy = get_sustained_utilization() >= kBusyUtilization;
  if (sample.viewer_queue_delay >= (is_busy ? kTargetDuration : kSaturatedQueueDelay)) {
    if (!is_saturated()) saturation_start_time_ = now;
    saturation_time_ = now;
  }
  uplink_.handle_resource_sample(sample);
  update_pressures(sample);
}

void LoadTriggers::update_rates(const ResourceSample& sample) {
  const EgressLimiter& uplink = uplink_.get_estimate();
  const MonotonicTime now = context_.get_time();
  const double viewer_bits = 8 * static_cast<double>(sample.viewer_bytes_total);
  const double peer_bits = 8 * static_cast<double>(sample.peer_bytes_total);
  const double bits = viewer_bits + peer_bits;
  const double new_bits = bits - std::exchange(egress_bits_total_, bits);
  uplink_seconds_total_ += new_bits / uplink.get_capacity_bps();
  const Duration waiting_time_total =
      sample.viewer_busy_time_total - sample.viewer_playing_time_total;
  const Duration waiting_time =
      waiting_time_total - std::exchange(waiting_time_total_, waiting_time_total);
  if (uplink.is_provisional()) {
    provisional_waiting_time_total_ +=
        std::min(waiting_time, from_seconds(new_bits / get_egress_limit_bps()));
  }
  egress_.add_sample(now, bits);
  peer_egress_.add_sample(now, peer_bits);
  uplink_time_.add_sample(now, uplink_seconds_total_);
  server_time_.add_sample(
      now, to_seconds(sample.viewer_busy_time_total - provisional_waiting_time_total_));
  playing_time_.add_sample(now, to_seconds(sample.viewer_playing_time_total));
  active_time_.add_sample(now, to_seconds(sample.viewer_active_time_total));
  cpu_time_.add_sample(now, to_seconds(sample.viewer_cpu_time_total));
  delivery_time_.add_sample(now, to_seconds(sample.protocol_cpu_time_total));
  log_time_.add_sample(now, to_seconds(sample.log_cpu_time_total));
  requests_.add_sample(now, static_cast<double>(sample.request_waits.count));
  handshakes_.add_sample(now, static_cast<double>(sample.handshake_waits.count));
  ingress_.add_sample(now, 8 * static_cast<double>(sample.received_bytes_total));
}

void LoadTriggers::update_pressures(const ResourceSample& sample) {
  const MonotonicTime now = context_.get_time();
  // Viewers that time out have no connection for most of the time, but keep sending requests.
  const double demand = static_cast<double>(sample.viewer_connection_count) + requests_.get_rate();
  const Duration network_delay = congestion_filter_.filter_delay(
      now, context_.get_link(context_.get_node_id()).congestion_delay, demand,
      uplink_.get_loss_ratio());
  network_waits_.add_wait(network_delay);
  network_queue_.add_sample(now, network_waits_);
  request_queue_.add_sample(now, sample.request_waits);
  response_queue_.add_sample(now, sample.response_waits);
  response_bursts_.add_sample(now, sample.response_waits);
  handshake_queue_.add_sample(now, sample.handshake_waits);
  const Duration delivery_delay = std::max(context_.get_queue_delay(), request_queue_.get_delay());
  confirmations_.add_sample(
      now, get_local_pressure() >= kMinLoadedPressure || network_delay >= kNetworkReferenceDelay);
  present_network_delay_ = network_delay;
  pressures_ = {uplink_time_.get_rate(),
                server_time_.get_rate(),
                std::max(compute_pressure(response_queue_.get_delay(), kThreadReferenceDelay),
                         compute_pressure(response_bursts_.get_delay(), kBurstReferenceDelay)),
                std::max(compute_pressure(delivery_delay, kThreadReferenceDelay),
                         delivery_time_.get_rate() - kCpuShareOffset),
                compute_pressure(log_delay_, kThreadReferenceDelay),
                compute_pressure(network_queue_.get_delay(), kNetworkReferenceDelay),
                compute_pressure(confirmations_.get_excess(), kBarrierReferenceDelay),
                compute_pressure(handshake_queue_.get_delay(), kHandshakeReferenceDelay)};
}

double LoadTriggers::get_queue_pressure() const {
  return std::max(get_local_pressure(), get_pressure(Trigger::kBarriers));
}

double LoadTriggers::get_delay_ratio(double target_pressure) const {
  const double target_factor = target_pressure / (1 - target_pressure);
  return std::max(to_seconds(confirmations_.get_excess()) / to_seconds(kBarrierReferenceDelay),
                  to_seconds(present_network_delay_) / to_seconds(kNetworkReferenceDelay) /
                      kNetworkPeakFactor) /
         target_factor;
}

double LoadTriggers::get_local_pressure() const {
  return std::max({get_pressure(Trigger::kViewerQueue), get_pressure(Trigger::kDeliveryCore),
                   get_pressure(Trigger::kLogCore), get_pressure(Trigger::kNetwork)});
}

bool LoadTriggers::is_relaying_bytes() const {
  const double cores = delivery_time_.get_rate();
  return cores > cpu_time_.get_rate() && ingress_.get_rate() > kMinRelayedBits * cores;
}

double LoadTriggers::get_used_cores() const {
  return std::max(cpu_time_.get_rate() + delivery_time_.get_rate(), kMinUsedCores);
}

double LoadTriggers::get_viewer_cpu_share() const {
  const double cores = cpu_time_.get_rate() + delivery_time_.get_rate() + log_time_.get_rate();
  return cores > 0 ? cpu_time_.get_rate() / cores : 0;
}

double LoadTriggers::get_handshake_cpu_share() const {
  if (active_time_.get_rate() <= 0 || cpu_time_.get_rate() <= 0) return 0;
  return std::clamp(std::min(1 - playing_time_.get_rate() / active_time_.get_rate(),
                             kMaxHandshakeCpuS * handshakes_.get_rate() / cpu_time_.get_rate()),
                    0.0, 1.0);
}

double LoadTriggers::get_utilization() const {
  return std::max(uplink_time_.get_rate(), server_time_.get_rate());
}

double LoadTriggers::get_sustained_utilization() const {
  return std::max(uplink_time_.get_sustained_rate(), server_time_.get_sustained_rate());
}

double LoadTriggers::get_playing_utilization() const {
  return std::max(uplink_time_.get_rate(), playing_time_.get_rate());
}

double LoadTriggers::get_sustained_playing_utilization() const {
  return std::max(uplink_time_.get_sustained_rate(), playing_time_.get_sustained_rate());
}

double LoadTriggers::get_peer_utilization() const {
  return is_cpu_bound() ? 0 : peer_egress_.get_rate() / uplink_.get_estimate().get_capacity_bps();
}

bool LoadTriggers::is_saturated() const {
  return context_.get_time() - saturation_time_ < kSaturationLifetime;
}

Duration LoadTriggers::get_saturation_duration() const {
  return is_saturated() ? saturation_time_ - saturation_start_time_ : Duration::zero();
}

double LoadTriggers::get_capacity_cores() const {
  const bool is_measured = cpu_time_.get_rate() > 0 && active_time_.get_rate() > 0;
  return is_measured ? cpu_time_.get_rate() / active_time_.get_rate() : 1;
}

double LoadTriggers::get_capacity_bps() const {
  const double utilization = get_utilization();
  return utilization < kMinMeasurableUtilization || get_egress_bps() == 0
             ? uplink_.get_estimate().get_capacity_bps()
             : std::min(get_egress_bps() / utilization, uplink_.get_estimate().get_capacity_bps());
}

}  // namespace vmesh::delivery
