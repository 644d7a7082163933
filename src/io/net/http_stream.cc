#include "net/http_stream.h"

#include <array>

#include "net/public_tls.h"
#include "net/tls_handshake.h"

namespace vmesh::net {

using security::MutualTlsSession;

void HttpStream::start_tls(security::MutualTlsPointer credentials, MutualTlsSession::Side side,
                           std::function<void(const std::string& error)> on_finished) {
  start_tls_handshake(socket_, std::move(credentials), side,
                      [this, on_finished = std::move(on_finished)](
                          std::unique_ptr<MutualTlsSession> session, const std::string& error) {
                        session_ = std::move(session);
                        on_finished(error);
                      });
}

void HttpStream::start_public_tls(boost::asio::ssl::context& context, const std::string& host,
                                  std::function<void(const std::string& error)> on_finished) {
  public_stream_ = std::make_unique<boost::asio::ssl::stream<Socket&>>(*socket_, context);
  require_host(public_stream_->native_handle(), host);
  public_stream_->async_handshake(
      boost::asio::ssl::stream_base::client,
      [this, on_finished = std::move(on_finished)](boost::system::error_code error) {
        if (!error) return on_finished("");
        on_finished(
            find_verification_error(public_stream_->native_handle()).value_or(error.message()));
      });
}

std::string HttpStream::describe_error(boost::system::error_code error) const {
  return session_ && !session_->get_error().empty() ? "TLS failed: " + session_->get_error()
                                                    : error.message();
}

boost::system::error_code HttpStream::read_records() {
  std::array<char, 16384> records{};
  std::array<char, records.size() + MutualTlsSession::kMaxHeldSize> buffer{};
  boost::system::error_code error;
  const std::size_t size = socket_->read_some(boost::asio::buffer(records), error);
  plaintext_ = session_->decrypt_bytes({records.data(), size}, buffer);
  if (!plaintext_.empty()) return {};
  if (!session_->get_error().empty()) return boost::asio::error::eof;
  return error ? error : boost::asio::error::would_block;
}

}  // namespace vmesh::net
