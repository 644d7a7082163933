#pragma once

// cluster.json, the list of a local cluster's processes. See docs/cli.md.

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "net/http_client.h"
#include "security/certificates.h"

namespace vmesh::cluster {

inline constexpr std::string_view kNodeRole = "node";
inline constexpr std::string_view kControllerRole = "controller";
inline constexpr std::string_view kEtcdRole = "etcd";

inline constexpr std::uint16_t kAdminPort = 9090;

// A process of a cluster. In a remote cluster, `argv` and `data_directory` are empty.
struct Process {
  std::string id;
  std::string role;
  std::string cabinet;
  std::string host;
  pid_t pid = 0;  // At the last start by this program. Stale after a restart by hand.
  std::vector<std::string> argv;
  std::filesystem::path data_directory;
  std::uint16_t http_port = 8080;
  std::uint16_t https_port = 8443;
  std::uint16_t ingest_port = 7000;
  std::uint16_t rtmp_port = 1935;
  std::uint16_t delivery_port = 7200;
  std::uint16_t srt_port = 9000;
  std::uint16_t ingest_tls_port = 7443;  // 0 if the node has no certificate, like rtmps_port.
  std::uint16_t rtmps_port = 1936;
  std::uint16_t admin_port = kAdminPort;
  security::MutualTlsPointer admin_credentials;  // Of the caller. Not part of cluster.json.
  std::string public_host;                       // Empty if it is `host`.
  std::string zone;                              // Of a node. Empty for the default, like region.
  std::string region;

  [[nodiscard]] const std::string& get_public_host() const {
    return public_host.empty() ? host : public_host;
  }

  [[nodiscard]] net::HttpAddress get_admin_address() const {
    return {host, admin_port, admin_credentials};
  }
  // Holds the configuration, the logs and `data_directory`.
  [[nodiscard]] std::filesystem::path get_directory() const { return data_directory.parent_path(); }
  [[nodiscard]] std::filesystem::path get_credentials_directory() const {
    return get_directory() / "credentials";
  }
};

struct ClusterSpec {
  std::vector<int> cabinet_sizes = std::vector<int>(6, 2);  // Node count of each cabinet.
  std::string subnet = "127.77";
  // The number of each cabinet's zone, and of its region. Later cabinets have the default.
  std::vector<int> zones;
  std::vector<int> regions;
  std::vector<std::string> node_options;  // "key=value", added to each node.toml.
  std::vector<std::string> controller_options;
  bool operator==(const ClusterSpec&) const = default;
};

struct Manifest {
  ClusterSpec spec;
  std::vector<Process> processes;
};

[[nodiscard]] std::filesystem::path get_manifest_path(const std::filesystem::path& directory);

// The authority that issues the credentials of the processes, and the administrator's credentials.
[[nodiscard]] std::filesystem::path get_authority_directory(const std::filesystem::path& directory);
[[nodiscard]] std::filesystem::path get_admin_credentials_directory(
    const std::filesystem::path& directory);

// The certificate authority that signs the certificates that nodes present to viewers.
[[nodiscard]] security::CredentialPaths get_https_authority_paths(
    const std::filesystem::path& directory);

// Throws Error "no_cluster" or "bad_manifest".
[[nodiscard]] Manifest read_manifest(const std::filesystem::path& directory);

// Replaces cluster.json atomically.
void write_manifest(const std::filesystem::path& directory, const Manifest& manifest);

[[nodiscard]] std::vector<Process> filter_by_role(std::vector<Process> processes,
                                                  std::string_view role);

// Returns `processes` with admin_credentials set.
[[nodiscard]] std::vector<Process> attach_credentials(
    std::vector<Process> processes, const security::MutualTlsPointer& admin_credentials);

// Throws Error "unknown_process".
[[nodiscard]] const Process& get_process(const std::vector<Process>& processes,
                                         std::string_view process_id);

}  // namespace vmesh::cluster
