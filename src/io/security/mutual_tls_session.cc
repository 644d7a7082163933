#include "security/mutual_tls_session.h"

#include <utility>

namespace vmesh::security {

MutualTlsSession::MutualTlsSession(const MutualTlsContext& context, Side side,
                                   std::uint64_t key_usage_limit)
    : session_(context.create_session()), key_updater_(key_usage_limit) {
  if (!attach_stream(session_.get(), *this)) throw std::bad_alloc();
  (side == Side::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
}

std::string MutualTlsSession::continue_handshake(std::string_view input) {
  input_ = input;
  const int result = SSL_do_handshake(session_.get());
  held_input_ = std::exchange(input_, {});
  if (result != 1) {
    handle_failure(result);
  } else if (auto identity = read_identity(SSL_get0_peer_certificate(session_.get()))) {
    peer_identity_ = std::move(*identity);
  } else {
    error_ = "the peer's certificate lacks a role or an id";
  }
  return std::exchange(output_, {});
}

void MutualTlsSession::encrypt_bytes(std::string_view plaintext, std::string& records) {
  if (plaintext.empty() || !error_.empty()) return;
  records += output_;
  std::string().swap(output_);
  output_.swap(records);
  key_updater_.update_keys_if_due(session_.get());
  std::size_t size = 0;
  const int result = SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size);
  output_.swap(records);
  if (result != 1) handle_failure(result);
}

std::string_view MutualTlsSession::decrypt_bytes(std::string_view records, std::span<char> buffer) {
  std::string joined_input = std::exchange(held_input_, {});
  input_ = joined_input.empty() ? records : joined_input.append(records);
  std::size_t total_size = 0;
  while (!input_.empty() && error_.empty()) {
    std::size_t size = 0;
    const int result =
        SSL_read_ex(session_.get(), buffer.data() + total_size, buffer.size() - total_size, &size);
    total_size += size;
    if (result != 1) handle_failure(result);
  }
  input_ = {};
  return {buffer.data(), total_size};
}

std::size_t MutualTlsSession::read_records(std::span<char> buffer) {
  const std::size_t size = input_.copy(buffer.data(), buffer.size());
  input_.remove_prefix(size);
  return size;
}

void MutualTlsSession::handle_failure(int result) {
  if (auto error = take_session_error(session_.get(), result)) error_ = std::move(*error);
}

}  // namespace vmesh::security
