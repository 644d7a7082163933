#pragma once

// Clips: ended playlists of the retained segments between two times.

#include <vector>

#include "delivery/serving/broadcast_reader.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

// Requires request.rewind->clip. A join gets the variants of the segments that overlap its times.
// Their URIs are relative, and state the segments' numbers, so that every node lists the same ones.
[[nodiscard]] ViewerResponse create_clip_response(const ViewerRequest& request,
                                                  const std::vector<RetainedBroadcast>& broadcasts);

}  // namespace vmesh::delivery
