#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "security/key_updater.h"
#include "security/mutual_tls_context.h"
#include "security/record_stream.h"

namespace vmesh::security {

// One side of a mutually authenticated TLS connection. Performs no I/O, and keeps no buffer between
// records. One thread at a time may use it.
class MutualTlsSession final : private RecordStream {
 public:
  enum class Side : std::uint8_t { kClient, kServer };

  static constexpr std::size_t kMaxHandshakeInputSize = 8192;
  // The most input that a session holds from earlier calls.
  static constexpr std::size_t kMaxHeldSize = kMaxHandshakeInputSize + SSL3_RT_MAX_PACKET_SIZE;

  MutualTlsSession(const MutualTlsContext& context, Side side,
                   std::uint64_t key_usage_limit = kDefaultKeyUsageLimit);

  // Takes at most kMaxHandshakeInputSize received bytes, and returns the bytes to send. Takes about
  // a millisecond. Input that follows the handshake is held for decrypt_bytes.
  [[nodiscard]] std::string continue_handshake(std::string_view input);

  // Appends TLS records to `records`.
  void encrypt_bytes(std::string_view plaintext, std::string& records);
  // `buffer` has at least records.size() + kMaxHeldSize bytes. Returns the part that it filled.
  [[nodiscard]] std::string_view decrypt_bytes(std::string_view records, std::span<char> buffer);

  [[nodiscard]] bool is_established() const { return !peer_identity_.id.empty(); }
  // Valid once the session is established.
  [[nodiscard]] const Identity& get_peer_identity() const { return peer_identity_; }
  // Empty until the session fails, or the peer closes it.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  [[nodiscard]] std::size_t read_records(std::span<char> buffer) override;
  void write_records(std::string_view records) override { output_ += records; }
  void handle_failure(int result);

  OpenSslPointer<SSL> session_;
  KeyUpdater key_updater_;
  std::string_view input_;  // Valid during a call.
  std::string held_input_;
  std::string output_;
  Identity peer_identity_;
  std::string error_;
};

}  // namespace vmesh::security
