#pragma once

#include <cstdint>

#include "proto/delivery.pb.h"

namespace vmesh::delivery {

// Returns a push without its segment, which the caller adds and live_edge.window lists. The
// receiver rejects it unless `token` is that of its subscription.
[[nodiscard]] pb::DeliveryMessage create_push_message(std::uint64_t token,
                                                      const pb::LiveEdge& live_edge);

}  // namespace vmesh::delivery
