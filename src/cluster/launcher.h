#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <vector>

#include "cluster/manifest.h"
#include "core/time.h"

namespace vmesh::cluster {

inline constexpr Duration kDefaultStartTimeout = 90s;

// Creates the cluster if `directory` has none, and starts each process that is not running.
// Returns when every controller and node is ready.
//
// `apply_options` changes the default spec, and must leave an existing cluster's spec unchanged.
// On a failure or an interrupt, stops what it started, removes a cluster that it created, and
// throws Error.
Manifest start_cluster(const std::filesystem::path& directory,
                       const std::function<void(ClusterSpec&)>& apply_options,
                       Duration timeout = kDefaultStartTimeout);

// Starts those of `processes` that are not running, and records their pids in cluster.json. Does
// not wait for them.
void restart_processes(const std::filesystem::path& directory,
                       const std::vector<Process>& processes);

// Stops every process, and keeps the data. Returns the number of processes that were running.
std::size_t stop_cluster(const std::filesystem::path& directory);

}  // namespace vmesh::cluster
