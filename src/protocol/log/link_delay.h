#pragma once

#include <functional>

#include "runtime/context.h"

namespace vmesh::log {

// Returns the time in which `peer` receives and answers 99 of 100 packets. It describes the
// network alone, and so excludes the processing delay.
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

// Returns the time after which to repeat a request that `peer` has not answered. An earlier copy
// has left both inboxes by then.
[[nodiscard]] Duration get_retry_interval(const Context& context, const NodeId& peer);

// Returns the processing delay within which a quorum of `membership` answers this node.
[[nodiscard]] Duration get_quorum_processing_delay(const Context& context,
                                                   const pb::Membership& membership);

// The same with the congestion of the network. It spaces the messages that would add to either.
[[nodiscard]] Duration get_quorum_load_delay(const Context& context,
                                             const pb::Membership& membership);

// Returns the congestion grace that a quorum of `membership` gives its own peers.
[[nodiscard]] Duration get_quorum_grace(const Context& context, const pb::Membership& membership);

// True if a quorum of `membership` is so congested that no other writer would commit sooner.
[[nodiscard]] bool is_quorum_congested(const Context& context, const pb::Membership& membership);

// Returns by how much load may delay the replies of a quorum of `membership`, without a failure.
[[nodiscard]] Duration get_quorum_allowance(const Context& context,
                                            const pb::Membership& membership);

}  // namespace vmesh::log
