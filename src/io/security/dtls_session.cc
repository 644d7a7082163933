#include "security/dtls_session.h"

#include <openssl/err.h>

#include <algorithm>
#include <array>
#include <utility>

namespace vmesh::security {
namespace {

// In microseconds. OpenSSL's default starts at 1 s. It gives up after 12 retransmissions.
constexpr unsigned kFirstClientTimeout = 70'000;
constexpr unsigned kMaxClientTimeout = 500'000;
// A server repeats its flight when the client's repeated one arrives after this time.
constexpr unsigned kServerTimeout = 60'000;

constexpr std::size_t kMaxRecordSize = 2048;
// RFC 5705 leaves labels with this prefix to private use.
constexpr std::string_view kExporterLabel = "EXPERIMENTAL vmesh peer packets";

unsigned compute_timeout(SSL* session, unsigned last_timeout) {
  if (SSL_is_server(session) == 1) return kServerTimeout;
  return std::clamp(last_timeout + last_timeout / 2, kFirstClientTimeout, kMaxClientTimeout);
}

const std::string& get_cookie(SSL* session) {
  return *static_cast<const std::string*>(SSL_get_app_data(session));
}

}  // namespace

void DtlsSession::configure_context(SSL_CTX* context) {
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_max_send_fragment(context, kMaxRecordSize);  // Sizes each session's write buffer.
  SSL_CTX_set_cookie_generate_cb(context, [](SSL* session, unsigned char* bytes, unsigned* size) {
    *size = static_cast<unsigned>(std::ranges::copy(get_cookie(session), bytes).out - bytes);
    return 1;
  });
  SSL_CTX_set_cookie_verify_cb(
      context, [](SSL* session, const unsigned char* bytes, unsigned size) {
        const std::string& cookie = get_cookie(session);
        return static_cast<int>(size == cookie.size() &&
                                CRYPTO_memcmp(bytes, cookie.data(), size) == 0);
      });
}

DtlsSession::DtlsSession(const MutualTlsContext& context, Side side, std::size_t max_datagram_size)
    : session_(context.create_datagram_session()), max_datagram_size_(max_datagram_size) {
  if (!attach_stream(session_.get(), *this)) throw std::bad_alloc();
  (side == Side::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  SSL_set_app_data(session_.get(), &cookie_);
  SSL_set_mtu(session_.get(), static_cast<long>(max_datagram_size));
  DTLS_set_timer_cb(session_.get(), compute_timeout);
}

std::optional<int> DtlsSession::find_hello_sequence(std::string_view datagram) {
  constexpr std::size_t kEpochOffset = 4;  // Of the low byte, like kSequenceOffset.
  constexpr std::size_t kSequenceOffset = DTLS1_RT_HEADER_LENGTH + 5;
  if (datagram.size() <= kSequenceOffset || datagram[0] != SSL3_RT_HANDSHAKE ||
      datagram[kEpochOffset] != 0 || datagram[DTLS1_RT_HEADER_LENGTH] != SSL3_MT_CLIENT_HELLO) {
    return std::nullopt;
  }
  return datagram[kSequenceOffset];
}

bool DtlsSession::verify_cookie(std::string_view datagram, std::string cookie) {
  cookie_ = std::move(cookie);
  input_ = datagram;
  const std::unique_ptr<BIO_ADDR, decltype(&BIO_ADDR_free)> unused_address(BIO_ADDR_new(),
                                                                           BIO_ADDR_free);
  const int result = DTLSv1_listen(session_.get(), unused_address.get());
  ERR_clear_error();
  input_ = {};
  return result == 1;
}

void DtlsSession::continue_handshake(std::string_view datagram) {
  if (is_established()) return;  // A second cipher would repeat the nonces of the first.
  input_ = datagram;
  const int result = SSL_do_handshake(session_.get());
  input_ = {};
  result == 1 ? finish_handshake() : handle_failure(result);
}

void DtlsSession::finish_handshake() {
  SSL* session = session_.get();
  auto identity = read_identity(SSL_get0_peer_certificate(session));
  std::array<PacketCipher::Secret, 2> secrets;  // The client sends with the first.
  if (!identity) {
    error_ = "the peer's certificate lacks a role or an id";
  } else if (SSL_get_extms_support(session) != 1) {
    // Without it, two handshakes can be made to export the same keys (RFC 7627).
    error_ = "the peer does not use the extended master secret";
  } else if (SSL_export_keying_material(session, reinterpret_cast<unsigned char*>(secrets.data()),
                                        sizeof secrets, kExporterLabel.data(),
                                        kExporterLabel.size(), nullptr, 0, 0) != 1) {
    error_ = "cannot export keys: " + take_openssl_error();
  } else {
    const bool is_server = SSL_is_server(session) == 1;
    cipher_ =
        std::make_unique<PacketCipher>(secrets[is_server ? 1 : 0], secrets[is_server ? 0 : 1]);
    peer_identity_ = std::move(*identity);
  }
  OPENSSL_cleanse(secrets.data(), sizeof secrets);
}

Duration DtlsSession::get_retransmission_timeout() const {
  timeval timeout{.tv_sec = 0, .tv_usec = kMaxClientTimeout};
  DTLSv1_get_timeout(session_.get(), &timeout);
  // OpenSSL measures it on the wall clock, which may step.
  return std::min(std::chrono::seconds(timeout.tv_sec) + std::chrono::microseconds(timeout.tv_usec),
                  std::chrono::microseconds(kMaxClientTimeout));
}

void DtlsSession::handle_late_records(std::string_view datagram) {
  input_ = datagram;
  char unused_byte = 0;
  const int result = SSL_read(session_.get(), &unused_byte, 1);
  input_ = {};
  if (result <= 0) handle_failure(result);
}

std::size_t DtlsSession::read_records(std::span<char> buffer) {
  return std::exchange(input_, {}).copy(buffer.data(), buffer.size());
}

// OpenSSL writes each message of a repeated flight separately.
void DtlsSession::write_records(std::string_view records) {
  // After a timeout, OpenSSL repeats its ClientHello before it reads the answer. The server would
  // read only that, and not the next flight in the same datagram.
  if (!datagrams_.empty()) {
    const auto unsent_sequence = find_hello_sequence(datagrams_.back());
    if (unsent_sequence && unsent_sequence != find_hello_sequence(records)) datagrams_.pop_back();
  }
  if (!datagrams_.empty() && datagrams_.back().size() + records.size() <= max_datagram_size_) {
    datagrams_.back() += records;
  } else {
    datagrams_.emplace_back(records);
  }
}

void DtlsSession::handle_failure(int result) {
  has_timed_out_ |= ERR_GET_REASON(ERR_peek_error()) == SSL_R_READ_TIMEOUT_EXPIRED;
  if (auto error = take_session_error(session_.get(), result)) error_ = std::move(*error);
}

}  // namespace vmesh::security
