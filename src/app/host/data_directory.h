#pragma once

// Binds a data directory to its cluster. Another cluster's records and revocations would spread
// from one process to all others.

#include <functional>
#include <vector>

#include "host/process_config.h"
#include "runtime/effects.h"

namespace vmesh::node {

// Returns `config`, and changes no file. Throws Error("foreign_data_directory") if the data
// directory was last used under other authorities, or if it knows neither this node nor any of
// `controllers`. Throws Error("unsupported_format") if a later release wrote it, and as
// control::check_protocol_level does for the level that it has saved.
const ProcessConfig& check_data_directory(const ProcessConfig& config,
                                          const std::vector<pb::NodeInfo>& controllers);

// Records the authorities that the process trusts. Reports a failure, and does not throw.
void save_authorities(const ProcessConfig& config,
                      const std::function<void(const Event&)>& report_event);

}  // namespace vmesh::node
