#include "log/link_delay.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "core/channel.h"
#include "runtime/congestion.h"

namespace vmesh::log {
namespace {

constexpr double kLatePacketRatio = 0.01;

Duration get_network_timeout(const Settings& settings, const LinkEstimate& link) {
  return std::max(
      settings.heartbeat_interval,
      std::min(link.get_reply_timeout() - link.processing_delay, settings.lease_duration / 2));
}

}  // namespace

Duration get_link_delay(const Context& context, const NodeId& peer) {
  const LinkEstimate link = context.get_link(peer);
  const double loss_ratio = std::clamp(link.loss_ratio, kLatePacketRatio, 1 - kLatePacketRatio);
  const double retransmission_count = std::log(kLatePacketRatio) / std::log(loss_ratio) - 1;
  return link.round_trip + link.queue_delay +
         from_seconds(retransmission_count *
                      to_seconds(get_network_timeout(context.get_settings(), link)));
}

Duration get_session_delay(const Context& context, const NodeId& replica) {
  return std::max(get_link_delay(context, replica),
                  context.get_liveness_sessions().get_silence(replica));
}

Duration get_quorum_delay(const Context& context, const pb::Membership& membership,
                          const std::function<Duration(const Context&, const NodeId&)>& get_delay) {
  // Each estimate is read once, since it grows with the wait of the link's queue.
  std::map<NodeId, Duration> delays;
  for (const NodeId& replica : get_members(membership)) {
    delays.emplace(replica, get_delay(context, replica));
  }
  Duration quorum_delay = Duration::max();
  for (const auto& entry : delays) {
    const Duration delay = entry.second;
    if (has_quorum(membership, [&](const NodeId& member) { return delays.at(member) <= delay; })) {
      quorum_delay = std::min(quorum_delay, delay);
    }
  }
  return quorum_delay;
}

bool is_measurably_lower(const Context& context, Duration alternative, Duration delay) {
  return delay > 2 * alternative + context.get_settings().heartbeat_interval;
}

Duration get_retry_interval(const Context& context, const NodeId& peer) {
  const LinkEstimate link = context.get_link(peer);
  return get_network_timeout(context.get_settings(), link) + link.processing_delay +
         get_congestion_allowance(link);
}

Duration get_quorum_processing_delay(const Context& context, const pb::Membership& membership) {
  return get_quorum_delay(context, membership, [&](const Context&, const NodeId& replica) {
    return context.get_link(replica).processing_delay;
  });
}

Duration get_quorum_load_delay(const Context& context, const pb::Membership& membership) {
  return get_quorum_delay(context, membership, [&](const Context&, const NodeId& replica) {
    return context.get_link(replica).get_load_delay();
  });
}

Duration get_quorum_grace(const Context& context, const pb::Membership& membership) {
  return get_quorum_delay(context, membership, [&](const Context&, const NodeId& replica) {
    return get_congestion_grace(get_holder_congestion(context.get_link(replica)));
  });
}

bool is_quorum_congested(const Context& context, const pb::Membership& membership) {
  return get_quorum_grace(context, membership) > get_congestion_grace(kSevereCongestionDelay);
}

Duration get_quorum_allowance(const Context& context, const pb::Membership& membership) {
  return get_quorum_delay(context, membership, [&](const Context&, const NodeId& replica) {
    const LinkEstimate link = context.get_link(replica);
    // The holder must not give up first, and a new lease counts from a round trip before its grant.
    return link.processing_delay + 2 * get_congestion_allowance(link, get_holder_congestion(link));
  });
}

}  // namespace vmesh::log
