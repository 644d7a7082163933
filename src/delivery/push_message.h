#pragma once

#include "proto/delivery.pb.h"

namespace vmesh::delivery {

// Returns a push of `segment`, which live_edge.window lists. The receiver rejects it unless
// push.token is then set to the token of its subscription.
[[nodiscard]] pb::DeliveryMessage create_push_message(const pb::LiveEdge& live_edge,
                                                      const pb::Segment& segment);

}  // namespace vmesh::delivery
