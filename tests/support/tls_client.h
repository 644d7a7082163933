#pragma once

#include <gtest/gtest.h>

#include <array>
#include <filesystem>
#include <functional>
#include <string>

#include "security/openssl.h"
#include "support/tcp_client.h"

namespace vmesh::test {

// A blocking client with OpenSSL's own ciphers. Its receive buffer is small, which forces partial
// writes.
class TlsClient {
 public:
  TlsClient(std::uint16_t port, const std::filesystem::path& authority_file, SSL_SESSION* session,
            const std::function<void(SSL*)>& configure) {
    socket_.open(boost::asio::ip::tcp::v4());
    socket_.set_option(boost::asio::socket_base::receive_buffer_size(8192));
    socket_.connect({boost::asio::ip::make_address(kLoopbackHost), port});
    SSL_CTX_load_verify_file(context_.get(), authority_file.c_str());
    SSL_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_fd(tls_.get(), socket_.native_handle());
    SSL_set_session(tls_.get(), session);
    if (configure) configure(tls_.get());
    if (SSL_connect(tls_.get()) != 1)
      throw Error("handshake", "{}", security::take_openssl_error());
  }

  [[nodiscard]] SSL* get_tls() const { return tls_.get(); }

  // Returns all input up to the server's close_notify.
  std::string exchange_bytes(const std::string& output) {
    SSL_write(tls_.get(), output.data(), static_cast<int>(output.size()));
    std::string input;
    std::array<char, 4096> buffer{};
    for (std::size_t size = 0; SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &size) == 1;) {
      input.append(buffer.data(), size);
    }
    EXPECT_NE(SSL_get_shutdown(tls_.get()) & SSL_RECEIVED_SHUTDOWN, 0);
    SSL_set_shutdown(tls_.get(), SSL_SENT_SHUTDOWN);
    return input;
  }

 private:
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::socket socket_{io_context_};
  security::OpenSslPointer<SSL_CTX> context_{SSL_CTX_new(TLS_client_method())};
  security::OpenSslPointer<SSL> tls_{SSL_new(context_.get())};
};

}  // namespace vmesh::test
