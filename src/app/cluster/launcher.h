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

// Starts the controllers, the etcd members that have their data, and the nodes if none is running.
// Returns true once etcd has a quorum, and false if it gets none. Changes no data.
[[nodiscard]] bool restart_control_plane(const std::filesystem::path& directory);

// Stops etcd and the controllers, renames each member's data to `lost-etcd` beside it, and starts
// them with a new, empty etcd. Returns once the controllers listen.
void replace_etcd(const std::filesystem::path& directory);

// Adds nodes to `cabinet` of a running cluster or, if it is empty, to a new cabinet with its own
// controller. Returns the ids of the new processes once they are ready. Never reuses an id.
std::vector<std::string> add_nodes(const std::filesystem::path& directory,
                                   const std::string& cabinet, int node_count);

// Stops the selected processes, and removes them from cluster.json. Keeps their directories.
void remove_processes(const std::filesystem::path& directory,
                      const std::function<bool(const Process&)>& is_selected);

// Stops every process, and keeps the data. Returns the number of processes that were running.
std::size_t stop_cluster(const std::filesystem::path& directory);

}  // namespace vmesh::cluster
