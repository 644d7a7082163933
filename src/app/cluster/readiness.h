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

// True if any member answers a linearizable read. A controller of `processes` may run one.
[[nodiscard]] bool has_etcd_quorum(const std::vector<Process>& processes);

// Waits until each controller of `processes` answers on its admin port.
void wait_for_admin_ports(const std::vector<Process>& processes, MonotonicTime deadline);

// Tells each controller that its empty etcd is that of a new cluster.
void accept_new_store(const std::vector<Process>& processes, const std::vector<Process>& started,
                      MonotonicTime deadline);

// Waits until each node and controller is ready, and each controller sees every node up. Ignores
// the processes that are revoked or removed.
void wait_for_cluster(const std::vector<Process>& processes, const std::vector<Process>& started,
                      MonotonicTime deadline);

}  // namespace vmesh::cluster
