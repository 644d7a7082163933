#pragma once

// Injects faults without root. Each function throws Error.

#include <string_view>
#include <vector>

#include "cluster/manifest.h"

namespace vmesh::cluster {

// Throws Error "unknown_cabinet".
[[nodiscard]] std::vector<Process> get_cabinet(std::vector<Process> processes,
                                               std::string_view cabinet);

// Silently cuts `targets` off from every other process and from clients; they still reach each
// other. Nodes and controllers drop the traffic themselves, which needs allow_fault_injection. etcd
// cannot, so a local member is paused instead, and a remote one is left running.
void partition_processes(const std::vector<Process>& targets);

// Kills `targets`, and erases what their hosts would lose with their memory. Unsynced writes
// survive.
void cut_power(const std::vector<Process>& targets);

// Resumes paused targets, and clears the emulated faults of those that are running.
void heal_processes(const std::vector<Process>& targets);

}  // namespace vmesh::cluster
