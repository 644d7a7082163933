#pragma once

#include <vector>

#include "delivery/serving/broadcast_reader.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

// Returns a pb::Catalog. request.query is "NAME:SEQUENCE,...", and says for any of the names up to
// which segment the recorder knows it.
[[nodiscard]] ViewerResponse create_catalog_response(
    const ViewerRequest& request, const std::vector<RetainedBroadcast>& broadcasts);

}  // namespace vmesh::delivery
