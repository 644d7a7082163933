#include "delivery/overload/uplink_meter.h"

#include <algorithm>
#include <utility>

#include "delivery/admission/node_selection.h"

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

UplinkMeter::UplinkMeter(Context& context)
    : context_(context), egress_limiter_(get_ceiling_bps(context.get_settings())) {}

void UplinkMeter::handle_resource_sample(const ResourceSample& sample) {
  const MonotonicTime now = context_.get_time();
  EgressLimiter::Sample egress_sample{
      .time = now,
      .viewer_bits_total = 8 * static_cast<double>(sample.viewer_bytes_total),
      .peer_bits_total = 8 * static_cast<double>(sample.peer_bytes_total),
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

void UplinkMeter::record_peer(const NodeId& peer) {
  if (peers_.size() < kMaxPeerCount && !peers_.contains(peer) && peer != context_.get_node_id()) {
    peers_.emplace(peer, Peer{context_.get_link(peer).round_trip, {}, context_.get_time()});
  }
}

void UplinkMeter::send_probes() {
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
  const pb::NodeInfo* node = select_remote_node(context_);
  if (node == nullptr) return;
  if (peers_.size() >= kMaxPeerCount) peers_.erase(peers_.begin());
  record_peer(node->id());
}

void UplinkMeter::measure_uplink(EgressLimiter::Sample& sample) {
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
  sample.loss_ratio = loss_ratio_ = links.loss_ratio;
}

}  // namespace vmesh::delivery
