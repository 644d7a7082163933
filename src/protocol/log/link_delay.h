#pragma once

#include <algorithm>
#include <functional>

#include "runtime/context.h"

namespace vmesh::log {

// Returns the time in which `peer` receives and answers 99 of 100 packets.
[[nodiscard]] Duration get_link_delay(const Context& context, const NodeId& peer);

// The same for a replica that answers this node's heartbeats, whose silence counts as delay too.
[[nodiscard]] Duration get_session_delay(const Context& context, const NodeId& replica);

// Returns the lowest bound on `get_delay` that holds for a quorum of `membership`.
[[nodiscard]] Duration get_quorum_delay(
    const Context& context, const pb::Membership& membership,
    const std::function<Duration(const Context&, const NodeId&)>& get_delay);

// True if `alternative` is lower than `delay` by more than links of equal quality differ.
[[nodiscard]] bool is_measurably_lower(const Context& context, Duration alternative,
                                       Duration delay);

// Returns the interval at which to repeat a request that has been unanswered for `wait`. It grows,
// because a peer that is short of CPU time has every copy still to handle.
[[nodiscard]] inline Duration back_off(Duration retry_interval, Duration wait) {
  return std::max(retry_interval, wait / 4);
}

// Returns the time after which to first repeat a request that `peer` has not answered.
[[nodiscard]] Duration get_retry_interval(const Context& context, const NodeId& peer);

}  // namespace vmesh::log
