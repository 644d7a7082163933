#include "tls_client.h"

#include <openssl/err.h>

#include <stdexcept>

namespace vmesh::bench {
namespace {

struct SharedState {
  SharedState() {
    if (!context || !input || !output) throw std::runtime_error("cannot initialize OpenSSL");
    // What browsers negotiate.
    SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set1_groups_list(context.get(), "X25519");
  }

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_client_method()),
                                                            &SSL_CTX_free};
  // Both are empty between calls: a session buffers an incomplete record itself.
  std::unique_ptr<BIO, decltype(&BIO_free)> input{BIO_new(BIO_s_mem()), &BIO_free};
  std::unique_ptr<BIO, decltype(&BIO_free)> output{BIO_new(BIO_s_mem()), &BIO_free};
  std::string plaintext;
};

SharedState& get_shared_state() {
  static SharedState state;
  return state;
}

void discard_bytes(BIO* buffer) {
  if (BIO_pending(buffer) > 0) BIO_reset(buffer);
}

}  // namespace

TlsClient::TlsClient() : session_(SSL_new(get_shared_state().context.get()), &SSL_free) {
  if (!session_) throw std::runtime_error("cannot create a TLS session");
  const SharedState& shared = get_shared_state();
  BIO_up_ref(shared.input.get());
  BIO_up_ref(shared.output.get());
  SSL_set_bio(session_.get(), shared.input.get(), shared.output.get());
  SSL_set_connect_state(session_.get());
}

void TlsClient::encrypt_bytes(std::string_view plaintext, std::string& output) {
  held_plaintext_.append(plaintext);
  if (SSL_do_handshake(session_.get()) == 1 && !held_plaintext_.empty()) {
    SSL_write(session_.get(), held_plaintext_.data(), static_cast<int>(held_plaintext_.size()));
    held_plaintext_.clear();
  }
  BIO* buffer = get_shared_state().output.get();
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer, &data));
  if (size > 0) output.append(data, size);
  discard_bytes(buffer);
}

std::optional<std::string_view> TlsClient::decrypt_bytes(std::string_view ciphertext,
                                                         std::string& output) {
  SharedState& shared = get_shared_state();
  const std::size_t capacity = ciphertext.size() + SSL3_RT_MAX_PACKET_SIZE;
  if (shared.plaintext.size() < capacity) shared.plaintext.resize(capacity);
  BIO_write(shared.input.get(), ciphertext.data(), static_cast<int>(ciphertext.size()));
  ERR_clear_error();
  std::size_t size = 0;
  int result = 0;
  do {
    size += static_cast<std::size_t>(result);
    result = SSL_read(session_.get(), &shared.plaintext[size], static_cast<int>(capacity - size));
  } while (result > 0);
  const int error = SSL_get_error(session_.get(), result);
  discard_bytes(shared.input.get());
  encrypt_bytes({}, output);
  if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_ZERO_RETURN) return std::nullopt;
  return std::string_view(shared.plaintext.data(), size);
}

}  // namespace vmesh::bench
