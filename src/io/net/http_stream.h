#pragma once

#include <boost/asio/compose.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <functional>
#include <memory>
#include <string>

#include "security/mutual_tls_session.h"

namespace vmesh::net {

// A TCP connection for Beast that is plain until start_tls or start_public_tls. It must outlive its
// pending operation, of which it has at most one. Not thread-safe.
class HttpStream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using executor_type = Socket::executor_type;
  using Completion = void(boost::system::error_code, std::size_t);

  explicit HttpStream(Socket socket) : socket_(std::make_shared<Socket>(std::move(socket))) {}

  // `on_finished` receives an empty string on success. It is not called after the socket closes.
  void start_tls(security::MutualTlsPointer credentials, security::MutualTlsSession::Side side,
                 std::function<void(const std::string& error)> on_finished);
  // Starts TLS as a client without a certificate, which requires the server's to name `host`.
  void start_public_tls(boost::asio::ssl::context& context, const std::string& host,
                        std::function<void(const std::string& error)> on_finished);

  [[nodiscard]] Socket& get_socket() { return *socket_; }
  [[nodiscard]] executor_type get_executor() { return socket_->get_executor(); }
  // Returns null without mutual TLS.
  [[nodiscard]] const security::Identity* find_peer_identity() const {
    return session_ ? &session_->get_peer_identity() : nullptr;
  }
  // Returns the TLS failure behind `error`, if there is one, or else its message.
  [[nodiscard]] std::string describe_error(boost::system::error_code error) const;

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler handler) {
    if (public_stream_) return public_stream_->async_read_some(buffers, std::move(handler));
    if (!session_) return socket_->async_read_some(buffers, std::move(handler));
    auto step = [this, buffers, has_started = false](auto& self,
                                                     boost::system::error_code error = {}) mutable {
      if (!error && plaintext_.empty()) error = read_records();
      const bool is_first_step = !std::exchange(has_started, true);
      if (error == boost::asio::error::would_block) {
        return socket_->async_wait(Socket::wait_read, std::move(self));
      }
      if (is_first_step) return boost::asio::post(get_executor(), std::move(self));
      const std::size_t size = boost::asio::buffer_copy(buffers, boost::asio::buffer(plaintext_));
      plaintext_.erase(0, size);
      self.complete(error, size);
    };
    boost::asio::async_compose<Handler, Completion>(std::move(step), handler, *socket_);
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler handler) {
    if (public_stream_) return public_stream_->async_write_some(buffers, std::move(handler));
    if (!session_) return socket_->async_write_some(buffers, std::move(handler));
    std::string plaintext(std::min(boost::asio::buffer_size(buffers), kMaxWriteSize), '\0');
    boost::asio::buffer_copy(boost::asio::buffer(plaintext), buffers);
    records_.clear();
    session_->encrypt_bytes(plaintext, records_);
    boost::asio::async_write(*socket_, boost::asio::buffer(records_),
                             [size = plaintext.size(), next = std::move(handler)](
                                 boost::system::error_code error, std::size_t) mutable {
                               next(error, error ? 0 : size);
                             });
  }

 private:
  static constexpr std::size_t kMaxWriteSize = 65536;

  // Fills plaintext_, or returns an error such as would_block.
  [[nodiscard]] boost::system::error_code read_records();

  std::shared_ptr<Socket> socket_;
  std::unique_ptr<boost::asio::ssl::stream<Socket&>> public_stream_;
  std::unique_ptr<security::MutualTlsSession> session_;
  std::string plaintext_;  // Received, and not yet read.
  std::string records_;    // Being sent.
};

}  // namespace vmesh::net
