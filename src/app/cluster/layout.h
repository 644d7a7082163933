#pragma once

// Assigns the addresses, command lines and configuration files of a local cluster.

#include <cstdint>
#include <filesystem>
#include <string>

#include "cluster/manifest.h"

namespace vmesh::cluster {

inline constexpr std::uint16_t kEtcdClientPort = 2379;

// Returns the absolute path of the running program.
[[nodiscard]] std::string get_executable_path();

// Lists the etcd members, then the controllers, then the nodes. Writes no file. `directory` is
// absolute. Throws Error "bad_option" or "etcd_not_found".
[[nodiscard]] Manifest plan_cluster(const std::filesystem::path& directory,
                                    const ClusterSpec& spec);

// Creates the directory and configuration file of each process that has none. Throws Error
// "bad_option", or as storage::File does.
void write_configuration(const std::filesystem::path& directory, const Manifest& manifest);

// Call it before each start of `process`. Makes a controller write, and an etcd member read, their
// cabinet's revocation list, also in the directory of an earlier release. Throws as storage::File
// does.
void configure_etcd_revocations(const std::filesystem::path& directory, Process& process);

// Gives `manifest` three etcd members with a new token, and the controllers their endpoints. Adds
// members in place of those of removed cabinets.
void configure_new_etcd(const std::filesystem::path& directory, Manifest& manifest);

}  // namespace vmesh::cluster
