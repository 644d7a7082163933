#include "net/tls_translator.h"

#include <openssl/err.h>

#include <utility>

#include "core/error.h"

namespace vmesh::net {

TlsTranslator::TlsTranslator(security::OpenSslPointer<SSL> session,
                             std::unique_ptr<IngestTranslator> inner, std::uint64_t key_usage_limit)
    : session_(std::move(session)), inner_(std::move(inner)), key_updater_(key_usage_limit) {
  if (!session_) return;
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_accept_state(session_.get());
}

std::optional<FramedMessage> TlsTranslator::parse_message(std::string_view& input,
                                                          std::string& output) {
  if (has_ended_) input = {};
  std::size_t size = 0;
  if (!session_ || (!input.empty() && BIO_write_ex(SSL_get_rbio(session_.get()), input.data(),
                                                   input.size(), &size) != 1)) {
    throw Error("tls_failed", "cannot allocate a TLS session or its buffer");
  }
  input = {};
  std::optional<FramedMessage> message;
  do {
    message = inner_->parse_message(unparsed_plaintext_, reply_);
    flush_reply(output);
  } while (!message && !has_yielded() && decrypt_record(output));
  return message;
}

void TlsTranslator::encode_message(std::uint8_t type, std::string_view body, std::string& output) {
  if (!session_ || SSL_is_init_finished(session_.get()) != 1) return;
  inner_->encode_message(type, body, reply_);
  flush_reply(output);
}

bool TlsTranslator::decrypt_record(std::string& output) {
  if (SSL_version(session_.get()) == TLS1_2_VERSION && key_updater_.is_due(session_.get()) &&
      SSL_CIPHER_get_cipher_nid(SSL_get_current_cipher(session_.get())) != NID_chacha20_poly1305) {
    throw Error(
        "tls_failed",
        "the connection has reached the byte limit of one AES-GCM key, which TLS 1.2 cannot "
        "replace; reconnect, or use TLS 1.3 or ChaCha20");
  }
  plaintext_.resize(SSL3_RT_MAX_PLAIN_LENGTH);
  std::size_t size = 0;
  ERR_clear_error();
  const int result = SSL_read_ex(session_.get(), plaintext_.data(), plaintext_.size(), &size);
  const int error = SSL_get_error(session_.get(), result);
  unparsed_plaintext_ = {plaintext_.data(), size};
  flush_reply(output);
  has_ended_ = error == SSL_ERROR_ZERO_RETURN;
  if (result == 1 || error == SSL_ERROR_WANT_READ || has_ended_) return result == 1;
  throw Error("tls_failed", "expected TLS 1.2 or 1.3 on this port: {}",
              security::take_openssl_error());
}

void TlsTranslator::flush_reply(std::string& output) {
  const std::string plaintext = std::exchange(reply_, {});
  if (!plaintext.empty()) key_updater_.update_keys_if_due(session_.get());
  std::size_t size = 0;
  if (!plaintext.empty() &&
      SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    ERR_clear_error();  // The session has failed, which the next read reports.
  }
  BIO* records = SSL_get_wbio(session_.get());
  const std::size_t offset = output.size();
  output.resize(offset + BIO_ctrl_pending(records));
  BIO_read_ex(records, output.data() + offset, output.size() - offset, &size);
}

}  // namespace vmesh::net
