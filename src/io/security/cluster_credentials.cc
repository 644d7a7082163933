#include "security/cluster_credentials.h"

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>

#include "core/channel.h"
#include "core/error.h"
#include "security/certificates.h"
#include "storage/file.h"

namespace vmesh::security {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 6> kRoleNames = {"node",  "controller", "etcd",
                                                        "admin", "backend",    "recorder"};

CredentialPaths get_authority_paths(const fs::path& directory, TrustDomain domain) {
  const fs::path certificate_file = get_credential_files(directory, domain).authority_file;
  return {certificate_file, fs::path(certificate_file).replace_extension(".key")};
}

CertificateRequest create_certificate_request(const CredentialRequest& request) {
  CertificateRequest result{.common_name = request.identity.id,
                            .validity = request.validity,
                            .organizational_unit = std::string(format_role(request.identity.role))};
  bool has_loopback_host = false;
  for (const std::string& host : request.hosts) {
    boost::system::error_code error;
    const auto address = boost::asio::ip::make_address(host, error);
    (error ? result.dns_names : result.ip_addresses).push_back(host);
    has_loopback_host |= !error && address.is_loopback();
  }
  // etcd compares the source address of a peer with its certificate, and does not bind the address.
  if (has_loopback_host) result.ip_addresses.emplace_back("127.0.0.1");
  return result;
}

void issue_for_domain(const fs::path& authority_directory, TrustDomain domain,
                      const CredentialRequest& request, const fs::path& output_directory) {
  const Credentials authority = read_credentials(get_authority_paths(authority_directory, domain));
  CertificateRequest certificate_request = create_certificate_request(request);
  certificate_request.has_derived_serial = domain == TrustDomain::kEtcd;  // See etcd_crl.h.
  const Credentials issued = issue_certificate(authority, certificate_request);
  const CredentialFiles files = get_credential_files(output_directory, domain);
  fs::create_directories(output_directory);
  // They can be issued again, and a cluster of 1,000 nodes would wait for 2,000 syncs.
  replace_file(files.authority_file, authority.certificate_pem, {.is_synced = false});
  replace_file(files.identity_file, issued.private_key_pem + issued.certificate_pem,
               {.is_private = true, .is_synced = false});
}

}  // namespace

std::string_view format_role(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::optional<Role> parse_role(std::string_view text) {
  const auto* name = std::find(kRoleNames.begin(), kRoleNames.end(), text);
  if (name == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(name - kRoleNames.begin());
}

std::string format_identity(const Identity& identity) {
  return fmt::format("role={}, id={}", format_role(identity.role), identity.id);
}

CredentialFiles get_credential_files(const fs::path& directory, TrustDomain domain) {
  const std::string prefix = domain == TrustDomain::kEtcd ? "etcd-" : "";
  return {directory / (prefix + "identity.pem"), directory / (prefix + "ca.pem")};
}

std::vector<std::string> create_etcd_tls_flags(const fs::path& credentials_directory) {
  const CredentialFiles files = get_credential_files(credentials_directory, TrustDomain::kEtcd);
  std::vector<std::string> flags;
  for (const std::string prefix : {"--", "--peer-"}) {
    flags.push_back(prefix + "cert-file=" + files.identity_file.string());
    flags.push_back(prefix + "key-file=" + files.identity_file.string());
    flags.push_back(prefix + "trusted-ca-file=" + files.authority_file.string());
    flags.push_back(prefix + "client-cert-auth");
  }
  return flags;
}

void create_cluster_authority(const fs::path& authority_directory) {
  const CredentialPaths mesh_paths = get_authority_paths(authority_directory, TrustDomain::kMesh);
  const CredentialPaths etcd_paths = get_authority_paths(authority_directory, TrustDomain::kEtcd);
  for (const fs::path& path : {mesh_paths.private_key_file, mesh_paths.certificate_file,
                               etcd_paths.private_key_file, etcd_paths.certificate_file}) {
    if (fs::exists(path)) throw Error("authority_exists", "{} already exists", path.string());
  }
  storage::ensure_directory(authority_directory);
  write_credentials(mesh_paths, create_authority("vmesh cluster authority"));
  write_credentials(etcd_paths, create_authority("vmesh etcd authority"));
}

void issue_cluster_credentials(const fs::path& authority_directory,
                               const CredentialRequest& request, const fs::path& output_directory) {
  const Role role = request.identity.role;
  const bool uses_etcd = role == Role::kEtcd || role == Role::kController;
  check_name("id", request.identity.id);
  if (uses_etcd && request.hosts.empty()) {
    throw Error("bad_option", "role={} needs a host, because etcd verifies it", format_role(role));
  }
  if (role != Role::kEtcd) {
    issue_for_domain(authority_directory, TrustDomain::kMesh, request, output_directory);
  }
  if (uses_etcd) {
    issue_for_domain(authority_directory, TrustDomain::kEtcd, request, output_directory);
  }
}

void renew_etcd_credentials(const fs::path& authority_directory, const CredentialRequest& request,
                            const fs::path& credentials_directory) {
  const CredentialPaths authority = get_authority_paths(authority_directory, TrustDomain::kEtcd);
  const fs::path trusted_file =
      get_credential_files(credentials_directory, TrustDomain::kEtcd).authority_file;
  if (fs::exists(authority.private_key_file) && fs::exists(trusted_file) &&
      storage::read_file(trusted_file) == storage::read_file(authority.certificate_file)) {
    issue_for_domain(authority_directory, TrustDomain::kEtcd, request, credentials_directory);
  }
}

}  // namespace vmesh::security
