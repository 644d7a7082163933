#pragma once

// The certificate authority of a cluster, and the credentials that it issues. See docs/security.md.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace vmesh::security {

enum class Role : std::uint8_t { kNode, kController, kEtcd, kAdmin, kBackend, kRecorder };

[[nodiscard]] std::string_view format_role(Role role);
[[nodiscard]] std::optional<Role> parse_role(std::string_view text);

// The subject of a certificate: its organizational unit and its common name.
struct Identity {
  Role role = Role::kNode;
  std::string id;
  bool operator==(const Identity&) const = default;
};

// Returns "role=ROLE, id=ID".
[[nodiscard]] std::string format_identity(const Identity& identity);

// etcd gives full access to every certificate of its authority, so it has a separate authority.
enum class TrustDomain : std::uint8_t { kMesh, kEtcd };

struct CredentialFiles {
  std::filesystem::path identity_file;   // The private key and the certificate. Mode 0600.
  std::filesystem::path authority_file;  // The certificates of the trusted authorities.
};

[[nodiscard]] CredentialFiles get_credential_files(const std::filesystem::path& directory,
                                                   TrustDomain domain);

// Returns the flags that make etcd require mutual TLS from clients and from peers.
[[nodiscard]] std::vector<std::string> create_etcd_tls_flags(
    const std::filesystem::path& credentials_directory);

// Creates the keys of both trust domains. Throws Error("authority_exists"), or as storage::File.
void create_cluster_authority(const std::filesystem::path& authority_directory);

struct CredentialRequest {
  Identity identity;
  // IP addresses or DNS names. etcd members verify each other's, so kEtcd and kController need one.
  std::vector<std::string> hosts;
  std::chrono::days validity{825};
};

// Writes new credentials into `output_directory`, and replaces earlier ones there. Throws Error.
void issue_cluster_credentials(const std::filesystem::path& authority_directory,
                               const CredentialRequest& request,
                               const std::filesystem::path& output_directory);

// Issues only the identity for etcd again. Does nothing unless `credentials_directory` trusts
// exactly this authority, and the authority's key is present. Throws as issue_cluster_credentials.
void renew_etcd_credentials(const std::filesystem::path& authority_directory,
                            const CredentialRequest& request,
                            const std::filesystem::path& credentials_directory);

}  // namespace vmesh::security
