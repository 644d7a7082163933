#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/time.h"
#include "security/mutual_tls_context.h"
#include "security/packet_cipher.h"
#include "security/record_stream.h"

namespace vmesh::security {

// One side of a mutually authenticated DTLS 1.2 handshake, which yields a PacketCipher. Performs no
// I/O. One thread at a time may use it. A datagram is one or more whole records.
class DtlsSession final : private RecordStream {
 public:
  enum class Side : std::uint8_t { kClient, kServer };

  // No datagram of the handshake exceeds `max_datagram_size`.
  DtlsSession(const MutualTlsContext& context, Side side, std::size_t max_datagram_size);

  // Returns the number of ClientHello messages that preceded the one in `datagram`: 1 if it answers
  // a request for a cookie. Returns nothing if `datagram` does not start with a ClientHello.
  [[nodiscard]] static std::optional<int> find_hello_sequence(std::string_view datagram);

  // For a new server. Returns true if the ClientHello in `datagram` has `cookie`, and leaves it for
  // continue_handshake. Otherwise take_datagrams has the request for `cookie`.
  [[nodiscard]] bool verify_cookie(std::string_view datagram, std::string cookie);

  // Takes up to a millisecond. Repeats the last flight if its timeout has passed. `datagram` may be
  // empty.
  void continue_handshake(std::string_view datagram);
  // The time after which a client must call continue_handshake. A server only answers.
  [[nodiscard]] Duration get_retransmission_timeout() const;
  // Returns the pending output of the handshake.
  [[nodiscard]] std::vector<std::string> take_datagrams() { return std::exchange(datagrams_, {}); }

  // For an established server. Repeats its last flight if `datagram` shows that the client lacks
  // it.
  void handle_late_records(std::string_view datagram);
  // Returns null before the session is established, and after the first call.
  [[nodiscard]] std::unique_ptr<PacketCipher> take_cipher() { return std::move(cipher_); }

  [[nodiscard]] bool is_established() const { return !peer_identity_.id.empty(); }
  // Valid once the session is established.
  [[nodiscard]] const Identity& get_peer_identity() const { return peer_identity_; }
  // Empty until the session fails.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }

  // Adds the settings that sessions rely on to a DTLS context.
  static void configure_context(SSL_CTX* context);

 private:
  [[nodiscard]] std::size_t read_records(std::span<char> buffer) override;
  void write_records(std::string_view records) override;
  void finish_handshake();
  void handle_failure(int result);

  OpenSslPointer<SSL> session_;
  std::size_t max_datagram_size_;
  std::string cookie_;
  std::string_view input_;  // Valid during a call.
  std::vector<std::string> datagrams_;
  Identity peer_identity_;
  std::unique_ptr<PacketCipher> cipher_;
  std::string error_;
  bool has_timed_out_ = false;
};

}  // namespace vmesh::security
