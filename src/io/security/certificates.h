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
};

// Returns a self-signed certificate authority that is valid for ten years. Throws
// Error("bad_certificate").
[[nodiscard]] Credentials create_authority(const std::string& common_name);

// Returns a new key, with a certificate for both TLS servers and TLS clients. Throws
// Error("bad_certificate").
[[nodiscard]] Credentials issue_certificate(const Credentials& authority,
                                            const CertificateRequest& request);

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
