#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "security/aes_gcm_provider.h"
#include "security/cluster_credentials.h"
#include "security/openssl.h"

namespace vmesh::security {

// Returns nothing if the subject of `certificate` lacks a valid role or id.
[[nodiscard]] std::optional<Identity> read_identity(const X509* certificate);

// One holder's credentials, as the configuration of TLS 1.3 and DTLS 1.2 clients and servers that
// require a certificate of a trusted authority from each other. Thread-safe.
class MutualTlsContext {
 public:
  // Throws Error("bad_credentials") if a file is missing or invalid, if other users can read the
  // key, or if the certificate has expired or is not from a trusted authority.
  explicit MutualTlsContext(const std::filesystem::path& credentials_directory,
                            TrustDomain domain = TrustDomain::kMesh);

  // Makes new sessions use the files as they are now. Throws the constructor's errors, also for
  // another identity, and then changes nothing.
  void reload_files();

  // Throws Error("bad_credentials") unless the certificate is that of `expected`.
  void check_identity(const Identity& expected) const;

  [[nodiscard]] const Identity& get_identity() const { return identity_; }
  [[nodiscard]] const CredentialFiles& get_files() const { return files_; }
  // Of the certificate or of its authority, whichever is earlier.
  [[nodiscard]] std::chrono::sys_seconds get_expiry_time() const;
  [[nodiscard]] OpenSslPointer<SSL> create_session() const;
  [[nodiscard]] OpenSslPointer<SSL> create_datagram_session() const;

 private:
  void load_files(SSL_CTX* context) const;
  void verify_certificate(SSL_CTX* context, const CryptoLibrary& library);

  std::filesystem::path directory_;
  TrustDomain domain_;
  CredentialFiles files_;
  mutable std::mutex mutex_;  // Guards the contexts and expiry_time_.
  OpenSslPointer<SSL_CTX> context_;
  OpenSslPointer<SSL_CTX> datagram_context_;
  Identity identity_;
  std::chrono::sys_seconds expiry_time_ = std::chrono::sys_seconds::max();
};

using MutualTlsPointer = std::shared_ptr<const MutualTlsContext>;

}  // namespace vmesh::security
