#pragma once

#include <functional>
#include <optional>

#include "core/error.h"
#include "host/process.h"
#include "net/admin_server.h"
#include "system/faults.h"

namespace vmesh::node {

// Adds the admin routes that nodes and controllers share: GET /healthz, /readyz and /metrics, and
// POST /v1/faults, which answers 403 unless config.allow_fault_injection is set.
void add_process_routes(net::AdminServer& server, Process& process, const ProcessConfig& config,
                        std::function<std::optional<Error>()> find_readiness_error,
                        std::function<void(const net::EmulatedFaults&)> set_faults);

}  // namespace vmesh::node
