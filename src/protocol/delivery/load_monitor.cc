#include "delivery/load_monitor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "delivery/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr double kUnlimitedBps = 1e15;
constexpr std::size_t kMaxPeerCount = 32;
constexpr Duration kPeerLifetime = 5s;
// A viewer that waits longer than a segment lasts loses buffer. Up to this delay that may be a
// finite peak, as after a cabinet loss, unless the node has been busy for a while.
constexpr Duration kSaturatedQueueDelay = 4s;
constexpr double kBusyUtilization = 0.85;
constexpr Duration kSaturationLifetime = 1s;
// A lower utilization is mostly fixed costs and preemption, and says little about the capacity.
constexpr double kMinMeasurableUtilization = 0.25;

double get_ceiling_bps(const Settings& settings) {
  const auto uplink_bps = static_cast<double>(settings.self.uplink_bps());
  return uplink_bps == 0 ? kUnlimitedBps : uplink_bps;
}

}  // namespace

LoadMonitor::LoadMonitor(Context& context)
    : context_(context), egress_limiter_(get_ceiling_bps(context.get_settings())) {}

void LoadMonitor::handle_resource_sample(const ResourceSample& sample) {
  const MonotonicTime now = context_.get_time();
  const double viewer_bits = 8 * static_cast<double>(sample.viewer_bytes_total);
  const double peer_bits = 8 * static_cast<double>(sample.peer_bytes_total);
  const double bits = viewer_bits + peer_bits;
  uplink_seconds_total_ +=
      (bits - std::exchange(egress_bits_total_, bits)) / egress_limiter_.get_limit_bps();
  egress_.add_sample(now, bits);
  peer_egress_.add_sample(now, peer_bits);
  uplink_time_.add_sample(now, uplink_seconds_total_);
  server_time_.add_sample(now, to_seconds(sample.viewer_busy_time_total));
  playing_time_.add_sample(now, to_seconds(sample.viewer_playing_time_total));
  active_time_.add_sample(now, to_seconds(sample.viewer_active_time_total));
  cpu_time_.add_sample(now, to_seconds(sample.viewer_cpu_time_total));
  const bool is_busy = get_sustained_utilization() >= kBusyUtilization;
  if (sample.viewer_queue_delay >= (is_busy ? kTargetDuration : kSaturatedQueueDelay)) {
    if (!is_saturated()) saturation_start_time_ = now;
    saturation_time_ = now;
  }
  cpu_limiter_.add_sample(now, sample, context_.get_link(context_.get_node_id()).processing_delay);
  egress_limiter_.add_sample(
      {now, viewer_bits, peer_bits, sample.viewer_queue_delay > 0s, measure_uplink_delay()});
}

void LoadMonitor::record_peer(const NodeId& peer) {
  if (peers_.size() < kMaxPeerCount && !peers_.contains(peer) && peer != context_.get_node_id()) {
    peers_.emplace(peer, Peer{context_.get_link(peer).round_trip});
  }
}

double LoadMonitor::get_utilization() const {
  return std::max(uplink_time_.get_rate(), server_time_.get_rate());
}

double LoadMonitor::get_sustained_utilization() const {
  return std::max(uplink_time_.get_sustained_rate(), server_time_.get_sustained_rate());
}

double LoadMonitor::get_playing_utilization() const {
  return std::max(uplink_time_.get_rate(), playing_time_.get_rate());
}

double LoadMonitor::get_sustained_playing_utilization() const {
  return std::max(uplink_time_.get_sustained_rate(), playing_time_.get_sustained_rate());
}

double LoadMonitor::get_peer_utilization() const {
  return is_cpu_bound() ? 0 : peer_egress_.get_rate() / get_egress_limit_bps();
}

bool LoadMonitor::is_saturated() const {
  return context_.get_time() - saturation_time_ < kSaturationLifetime;
}

Duration LoadMonitor::get_saturation_duration() const {
  return is_saturated() ? saturation_time_ - saturation_start_time_ : Duration::zero();
}

double LoadMonitor::get_capacity_cores() const {
  const bool is_measured = cpu_time_.get_rate() > 0 && active_time_.get_rate() > 0;
  return is_measured ? cpu_time_.get_rate() / active_time_.get_rate() : 1;
}

double LoadMonitor::get_capacity_bps() const {
  const double utilization = get_utilization();
  return utilization < kMinMeasurableUtilization || get_egress_bps() == 0
             ? egress_limiter_.get_limit_bps()
             : std::min(get_egress_bps() / utilization, egress_limiter_.get_limit_bps());
}

std::optional<Duration> LoadMonitor::measure_uplink_delay() {
  std::vector<Duration> delays;
  std::vector<Duration> remote_delays;
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    const LinkEstimate link = context_.get_link(entry->first);
    const pb::NodeInfo* node = context_.get_directory().find_node(entry->first);
    Peer& peer = entry->second;
    if (peer.base_round_trip == 0s || link.base_round_trip < peer.base_round_trip ||
        egress_limiter_.is_delay_external()) {
      peer.base_round_trip = link.base_round_trip;
    }
    // An idle link keeps its last estimate.
    if (std::exchange(peer.round_trip, link.round_trip) != link.round_trip && node != nullptr) {
      delays.push_back(link.network_queue_delay + link.base_round_trip - peer.base_round_trip);
      if (node->cabinet() != context_.get_settings().self.cabinet()) {
        remote_delays.push_back(delays.back());
      }
    }
    const bool is_silent = context_.get_time() - link.last_ack_time > kPeerLifetime;
    entry = is_silent ? peers_.erase(entry) : std::next(entry);
  }
  // A single link cannot tell this node's queue from its peer's, and one inside the cabinet may
  // bypass the uplink.
  if (remote_delays.size() >= 2) return std::ranges::min(remote_delays);
  if (delays.size() >= 2) return std::ranges::min(delays);
  return std::nullopt;
}

}  // namespace vmesh::delivery
