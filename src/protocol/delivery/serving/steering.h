#pragma once

// HLS content steering. A pathway is a node, and has the node's id. A viewer's steering server is
// its backup node, which is in another cabinet and so survives the node that the viewer plays from.
// All state is in the viewer's steering URL.

#include <string>
#include <vector>

#include "delivery/serving/steering_snapshot.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

inline constexpr Duration kSteeringInterval = 5s;  // Between the polls of a viewer.

// Returns "SCHEME://HOST:PORT/live/CHANNEL/" at `node`, for the scheme and channel of `request`.
[[nodiscard]] std::string format_channel_url(const pb::NodeInfo& node,
                                             const ViewerRequest& request);

// `listed` are the pathways of the viewer's multivariant playlist.
[[nodiscard]] std::string format_steering_url(const pb::NodeInfo& server,
                                              const ViewerRequest& request,
                                              const std::vector<NodeId>& listed);

// Answers a kSteering request. The viewer stays on its node unless that is not available, or
// `plan` relocates it. It gets a backup in another cabinet if there is one. `seed` is random.
// The viewer polls again after `interval`.
[[nodiscard]] ViewerResponse create_steering_response(const SteeringNodes& nodes,
                                                      const SteeringPlan& plan,
                                                      const ViewerRequest& request,
                                                      std::uint64_t seed,
                                                      Duration interval = kSteeringInterval);

}  // namespace vmesh::delivery
