#include "http/tls_session.h"

#include <openssl/err.h>

#include <algorithm>

namespace vmesh::http {
namespace {

// A write of this size skips the capacity query, and so may leave this much ciphertext unsent.
constexpr std::size_t kMinBatchSize = 4096;
// Socket reads per call. OpenSSL itself continues for as long as records without data arrive.
constexpr int kMaxReadCount = 4;

}  // namespace

TlsSession::TlsSession(security::OpenSslPointer<SSL> session, ClientSocket& socket,
                       TlsBuffers& buffers, std::uint64_t key_usage_limit)
    : session_(std::move(session)),
      key_updater_(key_usage_limit),
      socket_(&socket),
      buffers_(buffers) {
  if (security::attach_stream(session_.get(), *this)) {
    SSL_set_accept_state(session_.get());
  } else {
    state_ = State::kEnded;
  }
}

void TlsSession::continue_handshake() {
  if (!prepare_read()) return;
  const int result = SSL_do_handshake(session_.get());
  if (result == 1) state_ = State::kEstablished;
  handle_result(result);
  flush_records();
}

std::size_t TlsSession::read_bytes(std::span<char> buffer) {
  if (!prepare_read()) return 0;
  std::size_t size = 0;
  handle_result(SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size));
  flush_records();
  return size;
}

std::size_t TlsSession::write_bytes(std::string_view header, std::string_view body) {
  if (!flush_records()) return 0;
  const std::size_t size = query_write_size(header.size() + body.size());
  if (size == 0) return 0;
  header = header.substr(0, size);
  body = body.substr(0, size - header.size());
  if (!header.empty()) {  // It shares a record with the start of the body.
    const std::size_t shared_size =
        std::min(body.size(), kMaxRecordSize - std::min(header.size(), kMaxRecordSize));
    encrypt_bytes(buffers_.scratch.assign(header).append(body.substr(0, shared_size)));
    body.remove_prefix(shared_size);
  }
  encrypt_bytes(body);
  flush_records();
  return state_ == State::kEstablished ? size : 0;
}

std::size_t TlsSession::query_write_size(std::size_t size) {
  if (size <= kMinBatchSize) return size;
  const std::size_t available_size = socket_->query_send_capacity(kTlsBatchSize);
  return available_size == 0 ? 0 : std::min(size, std::max(available_size, kMinBatchSize));
}

void TlsSession::queue_bytes(std::string_view plaintext) {
  if (plaintext.size() > get_record_capacity()) encrypt_queued_bytes();
  if (plaintext.size() >= kMaxRecordSize) return encrypt_bytes(plaintext);
  buffers_.queued_bytes += plaintext;
}

bool TlsSession::send_queued_bytes() {
  encrypt_queued_bytes();
  return flush_records();
}

void TlsSession::encrypt_queued_bytes() {
  encrypt_bytes(buffers_.queued_bytes);
  buffers_.queued_bytes.clear();
}

std::string_view TlsSession::create_records(std::string_view plaintext) {
  encrypt_queued_bytes();
  encrypt_bytes(plaintext);
  buffers_.scratch.assign(buffers_.records);
  buffers_.records.clear();
  return buffers_.scratch;
}

void TlsSession::send_close_notify() {
  if (!flush_records()) return;
  if (SSL_shutdown(session_.get()) < 0) ERR_clear_error();
  flush_records();
}

bool TlsSession::awaits_hello() const {
  // Only a complete server flight, unlike a HelloRetryRequest, contains a Finished message.
  char byte = 0;
  return state_ == State::kHandshaking && SSL_get_finished(session_.get(), &byte, 1) == 0;
}

bool TlsSession::has_selected_http2() const {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session_.get(), &name, &size);
  return std::string_view(reinterpret_cast<const char*>(name), size) == "h2";
}

bool TlsSession::has_exhausted_keys() const {
  return SSL_version(session_.get()) != TLS1_3_VERSION && key_updater_.is_due(session_.get());
}

std::size_t TlsSession::read_records(std::span<char> buffer) {
  if (remaining_read_count_ == 0) {
    yielded_ = true;
    return 0;
  }
  --remaining_read_count_;
  return socket_->read_bytes(buffer);
}

// Input can cause output, so none is read while output is unsent.
bool TlsSession::prepare_read() {
  remaining_read_count_ = kMaxReadCount;
  return flush_records() && (socket_->is_readable() || has_buffered_input());
}

// Leaves the thread's error queue empty, as SSL_get_error requires for the next call.
void TlsSession::handle_result(int result) {
  if (result == 1 || SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) return;
  const bool is_plain_http = ERR_GET_LIB(ERR_peek_error()) == ERR_LIB_SSL &&
                             ERR_GET_REASON(ERR_peek_error()) == SSL_R_HTTP_REQUEST;
  state_ = is_plain_http && state_ == State::kHandshaking ? State::kPlainHttp : State::kEnded;
  ERR_clear_error();
}

void TlsSession::encrypt_bytes(std::string_view plaintext) {
  if (plaintext.empty() || state_ != State::kEstablished) return;
  key_updater_.update_keys_if_due(session_.get());
  std::size_t size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) == 1) return;
  ERR_clear_error();
  state_ = State::kEnded;
}

// Empties the shared buffer. Returns is_flushed().
bool TlsSession::flush_records() {
  const std::string_view records = buffers_.records;
  if (records.empty() && is_flushed()) return true;
  const std::size_t size = socket_->write_bytes(unsent_records_, records);
  const std::size_t old_size = std::min(size, unsent_records_.size());
  std::string remainder = unsent_records_.substr(old_size);
  remainder += records.substr(size - old_size);
  unsent_records_.swap(remainder);
  buffers_.records.clear();
  return is_flushed();
}

}  // namespace vmesh::http
