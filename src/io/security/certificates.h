#pragma once

// Creates X.509 certificates with ECDSA P-256 keys. All functions are thread-safe.

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace vmesh::security {

struct Credentials {
  std::string certificate_pem;
  std::string private_key_pem;  // PKCS #8, not encrypted.
  bool operator==(const Credentials&) const = default;
};

struct CredentialPaths {
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
};

struct CertificateRequest {
  std::string common_name;                // At most 64 bytes.
  std::vector<std::string> ip_addresses;  // Subject alternative names, like dns_names.
  std::vector<std::string> dns_names;
  // From now. Validity starts one day in the past, which tolerates clock offsets.
  std::chrono::days validity{825};
  std::string organizational_unit;  // Empty: none.
  // The serial number is a digest of common_name, so that create_crl covers each such certificate.
  bool has_derived_serial = false;
};

// Returns a self-signed certificate authority that is valid for ten years. Throws
// Error("bad_certificate").
[[nodiscard]] Credentials create_authority(const std::string& common_name);

// Returns a new key, with a certificate for both TLS servers and TLS clients. Throws
// Error("bad_certificate").
[[nodiscard]] Credentials issue_certificate(const Credentials& authority,
                                            const CertificateRequest& request);

// Returns a certificate revocation list in DER, of the derived serial numbers of `common_names`. It
// is signed by a temporary key: etcd reads only the serial numbers. Throws
// Error("bad_certificate"). It also has the entries of `previous_crl`, if that is such a list.
[[nodiscard]] std::string create_crl(const std::vector<std::string>& common_names,
                                     const std::string& previous_crl = {});

struct FileOptions {
  bool is_private = false;  // Mode 0600 instead of 0644.
  bool is_synced = true;
};

// Replaces the file atomically. Throws as storage::File does.
void replace_file(const std::filesystem::path& path, std::string_view content, FileOptions options);

// Replaces each file atomically, the key first and with mode 0600. Throws as storage::File does.
void write_credentials(const CredentialPaths& paths, const Credentials& credentials);

// Does not validate the content. Throws as storage::File does.
[[nodiscard]] Credentials read_credentials(const CredentialPaths& paths);

// Throws Error(`error_code`) if `key_file` exists, and every user has access to it.
void check_key_permissions(const std::filesystem::path& key_file, std::string_view error_code);

}  // namespace vmesh::security
