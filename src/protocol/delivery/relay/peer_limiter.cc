#include "delivery/relay/peer_limiter.h"

namespace vmesh::delivery {
namespace {

// Outlasts the subscription, fetch or barrier that a request starts.
constexpr Duration kPeerLifetime = 12s;
constexpr Duration kExpiryInterval = 1s;
constexpr std::size_t kMinReportedCount = 17;

}  // namespace

bool PeerLimiter::admit_child(ChannelId channel_id, const NodeId& peer) {
  return admit_peer(channel_id, peer, /*is_guest=*/false, 0);
}

bool PeerLimiter::admit_guest(ChannelId channel_id, const NodeId& peer,
                              std::size_t max_child_count) {
  const std::size_t max_count = context_.get_settings().max_channel_peer_count;
  return admit_peer(channel_id, peer, /*is_guest=*/true,
                    max_count - std::min(max_count, max_child_count));
}

void PeerLimiter::remove_expired() {
  const MonotonicTime now = context_.get_time();
  if (!expiry_throttle_.try_acquire(now, kExpiryInterval)) return;
  for (auto entry = channels_.begin(); entry != channels_.end();) {
    Channel& channel = entry->second;
    std::erase_if(channel.peers, [&](const auto& peer) {
      if (now - peer.second.request_time < kPeerLifetime) return false;
      if (peer.second.is_guest) --channel.guest_count;
      return true;
    });
    entry = channel.peers.empty() ? channels_.erase(entry) : std::next(entry);
  }
}

bool PeerLimiter::admit_peer(ChannelId channel_id, const NodeId& peer, bool is_guest,
                             std::size_t max_guest_count) {
  if (peer == context_.get_node_id()) return true;
  Channel& channel = channels_[channel_id];
  if (const auto entry = channel.peers.find(peer); entry != channel.peers.end()) {
    entry->second.request_time = context_.get_time();
    if (!is_guest && std::exchange(entry->second.is_guest, false)) --channel.guest_count;
    return true;
  }
  if (channel.peers.size() >= context_.get_settings().max_channel_peer_count ||
      (is_guest && channel.guest_count >= max_guest_count)) {
    return false;
  }
  channel.peers[peer] = {context_.get_time(), is_guest};
  if (is_guest) ++channel.guest_count;
  if (channel.peers.size() > channel.peak_count && ++channel.peak_count >= kMinReportedCount) {
    context_.report({.severity = Severity::kDebug,
                     .name = "fan_in_peak",
                     .log_id = {channel_id, kFrameLog},
                     .sequence = channel.peak_count});
  }
  return true;
}

}  // namespace vmesh::delivery
