#include "delivery/overload/load_monitor.h"

#include <algorithm>
#include <utility>

#include "delivery/admission/node_selection.h"
#include "delivery/serving/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr double kUnlimitedBps = 1e15;
constexpr std::size_t kMaxPeerCount = 32;
constexpr Duration kPeerLifetime = 5s;
// Relay traffic is too bursty to measure the uplink's queue in each sample. Probes do, while
// viewers have enough bytes in flight to form one: 50 ms of 5 Mbit/s.
constexpr std::uint64_t kMinProbedBacklogBytes = 32 << 10;
constexpr Duration kProbeDuration = 2500ms;  // Spans the pause between two segments.
constexpr Duration kProbeDelay = 125ms;      // After a sample, so that the next has a fresh result.
constexpr std::size_t kProbedPeerCount = 3;
// A viewer that waits longer than a segment lasts loses buffer. Up to this delay that may be a
// finite peak, as after a cabinet loss, unless the node has been busy for a while.
constexpr Duration kSaturatedQueueDelay = 4s;
constexpr double kBusyUtilization = 0.85;
constexpr Duration kSaturationLifetime = 1s;
// A lower utilization is mostly fixed costs and preemption, and says little about the capacity.
constexpr double kMinMeasurableUtilization = 0.25;

struct LinkMinimum {
  int link_count = 0;
  Duration delay = Duration::max();
  double loss_ratio = 1;

  void add_link(Duration link_delay, double link_loss_ratio) {
    ++link_count;
    delay = std::min(delay, link_delay);
    loss_ratio = std::min(loss_ratio, link_loss_ratio);
  }
};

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
  const double new_bits = bits - std::exchange(egress_bits_total_, bits);
  uplink_seconds_total_ += new_bits / egress_limiter_.get_capacity_bps();
  const Duration waiting_time_total =
      sample.viewer_busy_time_total - sample.viewer_playing_time_total;
  const Duration waiting_time =
      waiting_time_total - std::exchange(waiting_time_total_, waiting_time_total);
  if (egress_limiter_.is_provisional()) {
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
  const bool is_busy = get_sustained_utilization() >= kBusyUtilization;
  if (sample.viewer_queue_delay >= (is_busy ? kTargetDuration : kSaturatedQueueDelay)) {
    if (!is_saturated()) saturation_start_time_ = now;
    saturation_time_ = now;
  }
  cpu_limiter_.add_sample(now, sample, context_.get_link(context_.get_node_id()).processing_delay);
  EgressLimiter::Sample egress_sample{
      .time = now,
      .viewer_bits_total = viewer_bits,
      .peer_bits_total = peer_bits,
      .are_viewers_waiting = sample.viewer_queue_delay > 0s,
      .viewer_queue_delay = sample.viewer_queue_delay,
      .unacknowledged_viewer_bits = 8 * static_cast<double>(sample.viewer_unacknowledged_bytes)};
  measure_uplink(egress_sample);
  egress_limiter_.add_sample(egress_sample);
  if (sample.viewer_unacknowledged_bytes >= kMinProbedBacklogBytes ||
      egress_sample.are_viewers_waiting) {
    backlog_time_ = now;
  }
  if (now - backlog_time_ < kProbeDuration) probe_timer_.schedule(now + kProbeDelay);
}

void LoadMonitor::record_peer(const NodeId& peer) {
  if (peers_.size() < kMaxPeerCount && !peers_.contains(peer) && peer != context_.get_node_id()) {
    peers_.emplace(peer, Peer{context_.get_link(peer).round_trip, {}, context_.get_time()});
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
  return is_cpu_bound() ? 0 : peer_egress_.get_rate() / egress_limiter_.get_capacity_bps();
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
             ? egress_limiter_.get_capacity_bps()
             : std::min(get_egress_bps() / utilization, egress_limiter_.get_capacity_bps());
}

void LoadMonitor::send_probes() {
  const std::string& cabinet = context_.get_settings().self.cabinet();
  std::size_t probe_count = 0;
  for (const auto& [node_id, peer] : peers_) {
    const pb::NodeInfo* node = context_.get_directory().find_node(node_id);
    if (node == nullptr || node->cabinet() == cabinet) continue;
    pb::Message probe;
    probe.mutable_delivery();
    context_.send(node_id, std::move(probe));  // A datagram would not be acknowledged.
    if (++probe_count == kProbedPeerCount) return;
  }
  const pb::NodeInfo* node = select_remote_node(context_, {}, cabinet);
  if (node == nullptr) return;
  if (peers_.size() >= kMaxPeerCount) peers_.erase(peers_.begin());
  record_peer(node->id());
}

void LoadMonitor::measure_uplink(EgressLimiter::Sample& sample) {
  LinkMinimum all_links;
  LinkMinimum remote_links;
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
      const Duration delay = link.network_queue_delay + link.base_round_trip - peer.base_round_trip;
      all_links.add_link(delay, link.loss_ratio);
      if (node->cabinet() != context_.get_settings().self.cabinet()) {
        remote_links.add_link(delay, link.loss_ratio);
      }
    }
    const bool is_silent =
        context_.get_time() - std::max(link.last_ack_time, peer.add_time) > kPeerLifetime;
    entry = is_silent ? peers_.erase(entry) : std::next(entry);
  }
  // A single link cannot tell this node's queue from its peer's, and one inside the cabinet may
  // bypass the uplink.
  const LinkMinimum& links = remote_links.link_count >= 2 ? remote_links : all_links;
  if (links.link_count < 2) return;
  sample.uplink_delay = links.delay;
  sample.loss_ratio = links.loss_ratio;
}

}  // namespace vmesh::delivery
