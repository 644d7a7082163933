#pragma once

#include <algorithm>

#include "runtime/link_estimate.h"

namespace vmesh::delivery {

// True if the peer of `link` is behind a far longer queue than this node. No timeout shows that,
// since each grows with the link's round trip. See journal/stalled-popular-channel.md.
[[nodiscard]] inline bool has_slow_host(const LinkEstimate& link) {
  constexpr Duration kMargin = 100ms;
  // A peer in this node's cabinet may report the queue of an uplink that this link does not pass,
  // and a long round trip alone may be a long path.
  return std::min(link.peer_congestion_delay, link.round_trip) >
         2 * link.congestion_delay + kMargin;
}

}  // namespace vmesh::delivery
