#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace vmesh::bench {

// The TLS 1.3 state of one connection. Performs no I/O: each method appends the bytes to send to
// `output`. It accepts any certificate. All instances share buffers, and so one thread.
class TlsClient {
 public:
  TlsClient();

  // Starts the handshake if necessary, and holds `plaintext` until it has ended.
  void encrypt_bytes(std::string_view plaintext, std::string& output);
  // Returns the plaintext, valid until the next call on any instance, or nothing after an error.
  [[nodiscard]] std::optional<std::string_view> decrypt_bytes(std::string_view ciphertext,
                                                              std::string& output);
  [[nodiscard]] std::size_t get_held_size() const { return held_plaintext_.size(); }

 private:
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  std::string held_plaintext_;
};

}  // namespace vmesh::bench
