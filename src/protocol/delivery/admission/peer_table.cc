#include "delivery/admission/peer_table.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr Duration kReportLifetime = 5s;
constexpr Duration kRefusalLifetime = 500ms;
constexpr Duration kSilenceLifetime = 3s;
constexpr Duration kMeanInterval = 100ms;
constexpr double kMinSampleCount = 3;
// Until the controllers have had the time to suppress the nodes of a silent cabinet.
constexpr Duration kHeartbeatTimeout = 300ms;
constexpr Duration kHeartbeatLifetime = 8s;
// A node that withdraws renditions lowers its utilization, but has no room.
constexpr double kMinWithdrawingLoad = 0.85;
// Viewers leave a cabinet from this mean load on, for one that has kSpillMargin less.
constexpr double kSpillLoad = 0.68;
constexpr double kSpillMargin = 0.1;

}  // namespace

void PeerTable::record_request(const NodeId& source, const pb::AdmitRequest& request) {
  record_load(source, request.load());
}

void PeerTable::record_reply(const NodeId& source, const pb::AdmitReply& reply) {
  Peer& peer = record_load(source, reply.load());
  peer.cabinet_load = reply.cabinet_load();
  if (reply.has_variants() && reply.node_id().empty()) peer.stall_time = kDistantPast;
}

void PeerTable::record_refusal(const NodeId& node_id) {
  peers_[node_id].refusal_time = context_.get_time();
}

void PeerTable::record_silence(const NodeId& node_id) {
  peers_[node_id].silence_time = context_.get_time();
}

void PeerTable::record_stall(const NodeId& node_id) {
  peers_[node_id].stall_time = context_.get_time();
}

void PeerTable::record_heartbeat(const NodeId& source, MonotonicTime time, bool has_release) {
  const pb::NodeInfo* node = context_.get_directory().find_node(source);
  if (node == nullptr) return;
  if (has_release) {
    heartbeat_times_.erase(node->cabinet());  // Silence may follow, as after a broadcast.
  } else {
    heartbeat_times_[node->cabinet()] = time;
  }
}

void PeerTable::remove_expired() {
  const MonotonicTime now = context_.get_time();
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return now - std::max(
                     {peer.report_time, peer.refusal_time, peer.silence_time, peer.stall_time}) >=
           kReportLifetime;
  });
  std::erase_if(heartbeat_times_,
                [&](const auto& entry) { return now - entry.second >= kHeartbeatLifetime; });
}

bool PeerTable::has_refused(const NodeId& node_id) const {
  const auto entry = peers_.find(node_id);
  return entry != peers_.end() &&
         context_.get_time() - entry->second.refusal_time < kRefusalLifetime;
}

bool PeerTable::is_silent(const NodeId& node_id) const {
  const auto entry = peers_.find(node_id);
  return entry != peers_.end() &&
         context_.get_time() - std::max(entry->second.silence_time, entry->second.stall_time) <
             kSilenceLifetime;
}

bool PeerTable::is_cabinet_silent(const std::string& cabinet) const {
  const auto entry = heartbeat_times_.find(cabinet);
  return entry != heartbeat_times_.end() &&
         context_.get_time() - entry->second >=
             kHeartbeatTimeout + context_.get_link(context_.get_node_id()).get_load_delay();
}

double PeerTable::get_own_load() const {
  return std::max(1 - overload_.get_spare_utilization(),
                  overload_.is_withdrawing() ? kMinWithdrawingLoad : 0);
}

std::optional<double> PeerTable::find_load(const NodeId& node_id) const {
  if (node_id == context_.get_node_id()) return get_own_load();
  const Peer* peer = find_report(node_id);
  return peer != nullptr ? std::optional(peer->load) : std::nullopt;
}

std::optional<double> PeerTable::find_cabinet_load(const NodeId& node_id) const {
  const Peer* peer = find_report(node_id);
  return peer != nullptr ? peer->cabinet_load : std::nullopt;
}

double PeerTable::get_own_cabinet_load() {
  update_means();
  return cabinet_load_;
}

double PeerTable::get_reference_load() {
  update_means();
  return reference_load_;
}

pb::AdmitReply PeerTable::create_reply(const pb::AdmitRequest& request) {
  pb::AdmitReply reply;
  reply.set_token(request.token());
  reply.set_load(get_own_load());
  // An entry node compares itself with the same load as its router does.
  reply.set_cabinet_load(request.role() == pb::AdmitRequest::ROLE_ROUTER ? get_reference_load()
                                                                         : get_own_cabinet_load());
  return reply;
}

PeerTable::Peer& PeerTable::record_load(const NodeId& source, double load) {
  const pb::NodeInfo* node = context_.get_directory().find_node(source);
  Peer& peer = peers_[source];
  peer.is_local = node != nullptr && node->cabinet() == context_.get_settings().self.cabinet();
  peer.load = load;
  peer.report_time = context_.get_time();
  peer.silence_time = kDistantPast;
  return peer;
}

const PeerTable::Peer* PeerTable::find_report(const NodeId& node_id) const {
  const auto entry = peers_.find(node_id);
  return entry != peers_.end() && context_.get_time() - entry->second.report_time < kReportLifetime
             ? &entry->second
             : nullptr;
}

void PeerTable::update_means() {
  const MonotonicTime now = context_.get_time();
  if (!mean_throttle_.try_acquire(now, kMeanInterval)) return;
  double load_sum = get_own_load();
  double node_count = 1;
  double min_remote_load = 1;
  for (const auto& [node_id, peer] : peers_) {
    if (now - peer.report_time >= kReportLifetime || node_id == context_.get_node_id()) continue;
    if (peer.is_local) {
      load_sum += peer.load;
      ++node_count;
    } else {
      min_remote_load = std::min(min_remote_load, peer.cabinet_load.value_or(1));
    }
  }
  cabinet_load_ = load_sum / node_count;
  // A busy node that has heard from few others must not take its own load for the cabinet's.
  const Directory::CabinetMap& cabinets = context_.get_directory().get_cabinets();
  const auto cabinet = cabinets.find(context_.get_settings().self.cabinet());
  if (node_count < kMinSampleCount && cabinet != cabinets.end() &&
      node_count < static_cast<double>(cabinet->second.size())) {
    ++node_count;
  }
  reference_load_ =
      std::min(load_sum / node_count, std::max(kSpillLoad, min_remote_load + kSpillMargin));
}

}  // namespace vmesh::delivery
