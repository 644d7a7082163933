#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "core/time.h"
#include "security/certificates.h"
#include "security/openssl.h"

namespace vmesh::http {

struct TlsOptions {
  // PEM files. The certificate file holds the leaf, then any intermediates.
  security::CredentialPaths paths;
  Duration reload_interval = 2s;
  // Called once per change of the files, on a thread of the server. `error` is empty if new
  // connections use the new files, and otherwise says why they do not.
  std::function<void(const std::string& error)> reload_handler;
};

// The TLS 1.3 configuration of a server. A thread reloads it when the content of the files changes.
// A reload invalidates session tickets, and leaves existing sessions alone. Thread-safe.
class TlsContext {
 public:
  // Throws Error("bad_certificate"). Accepts an expired certificate, which a reload does not,
  // because the node's other duties must not depend on it.
  explicit TlsContext(TlsOptions options);

  // Returns null if memory is exhausted.
  [[nodiscard]] security::OpenSslPointer<SSL> create_session() const;

 private:
  void watch_files(const std::stop_token& stop_token);
  void reload_files();

  const TlsOptions options_;
  security::Credentials file_content_;  // At the last attempt to load.
  mutable std::mutex mutex_;            // Guards context_.
  security::OpenSslPointer<SSL_CTX> context_;
  std::jthread thread_;
};

}  // namespace vmesh::http
