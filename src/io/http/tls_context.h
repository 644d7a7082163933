#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "core/time.h"
#include "security/certificates.h"
#include "security/key_updater.h"
#include "security/openssl.h"

namespace vmesh::http {

struct TlsOptions {
  // PEM files. The certificate file holds the leaf, then any intermediates.
  security::CredentialPaths paths;
  Duration reload_interval = 2s;
  // Called once per change of the files or the result, on a thread of the server. `error` is empty
  // if new connections use the new files, and otherwise says why they do not.
  std::function<void(const std::string& error)> reload_handler;
  Duration ticket_key_lifetime = 1h;
  std::uint64_t key_usage_limit = security::kDefaultKeyUsageLimit;  // Of a viewer's connection.
};

enum class TlsProfile : std::uint8_t {
  kViewer,  // With session tickets.
  kIngest,  // Without them.
};

// The TLS configuration of a node's public ports. A thread reloads it when the content of the files
// changes. A reload, and the end of ticket_key_lifetime, discard the key of the session tickets,
// and leave existing sessions alone. Thread-safe.
class TlsContext {
 public:
  // Throws Error("bad_certificate"). Accepts an expired certificate, which a reload does not,
  // because the node's other duties must not depend on it.
  explicit TlsContext(TlsOptions options);

  // Throws the constructor's errors, and also if a certificate of the chain is not valid now.
  static void check_files(const security::CredentialPaths& paths);

  // Returns null if memory is exhausted.
  [[nodiscard]] security::OpenSslPointer<SSL> create_session(
      TlsProfile profile = TlsProfile::kViewer) const;
  // The earliest in the chain that new connections get.
  [[nodiscard]] std::chrono::sys_seconds get_expiry_time() const;
  // Checks the files now, and not only after reload_interval.
  void request_reload();

 private:
  void watch_files(const std::stop_token& stop_token);
  void reload_files();
  void rotate_ticket_key();
  // Replaces the contexts with new ones that have the certificate and key of `source`.
  void replace_contexts(SSL_CTX* source);
  // OpenSSL's server name callback, which runs once the version is known, also without a name. It
  // moves a TLS 1.2 session to tls12_context_: the accelerated cipher lacks that record format.
  static int select_viewer_context(SSL* session, int* alert, void* argument);

  const TlsOptions options_;
  security::Credentials file_content_;  // At the last attempt to load.
  std::string reload_error_;            // Of that attempt, which is repeated until it succeeds.
  mutable std::mutex mutex_;            // Guards the contexts.
  security::OpenSslPointer<SSL_CTX> viewer_context_;
  security::OpenSslPointer<SSL_CTX> tls12_context_;
  security::OpenSslPointer<SSL_CTX> ingest_context_;
  MonotonicTime ticket_key_time_;
  std::mutex request_mutex_;
  bool is_reload_requested_ = false;
  std::condition_variable_any reload_requested_;
  std::jthread thread_;
};

}  // namespace vmesh::http
