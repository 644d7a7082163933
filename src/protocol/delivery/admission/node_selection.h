#pragma once

#include "runtime/context.h"

namespace vmesh::delivery {

// Returns a random node of another cabinet that is not suppressed, or null.
[[nodiscard]] const pb::NodeInfo* select_remote_node(Context& context);

}  // namespace vmesh::delivery
