#pragma once

#include "proto/delivery.pb.h"
#include "proto/directory.pb.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

// Answers a join that `node` has admitted: with a multivariant playlist, or with 503 if it has no
// variant to offer. `backup` may be null. A viewer that joins again keeps the time of its first
// join.
[[nodiscard]] ViewerResponse create_join_response(
    const ViewerRequest& request, const pb::ChannelConfig& config, const pb::AdmitReply& admission,
    const pb::NodeInfo& node, const pb::NodeInfo* backup, std::int64_t unix_time_ms);

// Redirects a playlist request to `node`.
[[nodiscard]] ViewerResponse create_redirect_response(const ViewerRequest& request,
                                                      const pb::NodeInfo& node);

}  // namespace vmesh::delivery
