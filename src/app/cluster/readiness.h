#pragma once

// Each function throws Error "process_exited" as soon as one of `started` exits, "start_timeout"
// at `deadline`, or "interrupted". The message quotes the process's last output.

#include <vector>

#include "cluster/manifest.h"
#include "core/time.h"

namespace vmesh::cluster {

// Waits until each etcd member of `processes` has a leader.
void wait_for_etcd(const std::vector<Process>& processes, const std::vector<Process>& started,
                   MonotonicTime deadline);

// Waits until each node and controller is ready, and each controller sees every node up.
void wait_for_cluster(const std::vector<Process>& processes, const std::vector<Process>& started,
                      MonotonicTime deadline);

}  // namespace vmesh::cluster
