#pragma once

#include "host/metrics.h"
#include "node/log_core.h"

namespace vmesh::node {

// Exports the state of `core`, which must outlive each Metrics::format_text call. No series has a
// channel or a peer as a label.
void add_core_metrics(Metrics& metrics, const LogCore& core);

}  // namespace vmesh::node
