#pragma once

// What leases allow for a queue that most links share. See src/protocol/log/README.md.

#include <algorithm>

#include "runtime/link_estimate.h"

namespace vmesh {

// Every lease has the margin for this much.
inline constexpr Duration kHarmlessCongestionDelay = 50ms;
// Replicas with this much are no faster for another holder, so lag and stalls move no lease.
inline constexpr Duration kSevereCongestionDelay = 200ms;

// The jitter of a healthy network stays below this.
inline constexpr Duration kIdleCongestionDelay = 25ms;

// Returns the congestion delay that a replica's lease allows for. A holder that is congested alone
// has a degraded link. But the hosts of a congested fleet have unequal queues, so the holder's own
// counts once the replica has any.
[[nodiscard]] inline Duration get_shared_congestion(Duration replica_delay, Duration holder_delay) {
  return std::max(replica_delay,
                  std::min(holder_delay, 32 * (replica_delay - kIdleCongestionDelay)));
}
[[nodiscard]] inline Duration get_holder_congestion(const LinkEstimate& replica_link) {
  return get_shared_congestion(replica_link.peer_congestion_delay, replica_link.congestion_delay);
}
[[nodiscard]] inline Duration get_replica_congestion(const LinkEstimate& holder_link) {
  return get_shared_congestion(holder_link.congestion_delay, holder_link.peer_congestion_delay);
}

// Returns for how much longer a peer may be silent at `congestion_delay`. A queue that grows
// separates the packets behind it.
[[nodiscard]] inline Duration get_congestion_grace(Duration congestion_delay) {
  return std::clamp<Duration>(2 * (congestion_delay - kHarmlessCongestionDelay), 0s, 3s);
}

// Returns by how much `congestion_delay` may delay a message and its reply on `link`. That includes
// the link's own round trip, which may be far above that of most links.
[[nodiscard]] inline Duration get_congestion_allowance(const LinkEstimate& link,
                                                       Duration congestion_delay) {
  const Duration grace = get_congestion_grace(congestion_delay);
  return grace + std::min(link.round_trip, 4 * grace);
}

// The same for congestion at either end.
[[nodiscard]] inline Duration get_congestion_allowance(const LinkEstimate& link) {
  return get_congestion_allowance(link,
                                  std::max(link.congestion_delay, link.peer_congestion_delay));
}

}  // namespace vmesh
