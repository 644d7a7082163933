#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "core/time.h"
#include "net/ingest_framing.h"

namespace vmesh::client {

// The client side of one native ingest connection. I/O happens only inside receive_message. Not
// thread-safe.
class IngestConnection {
 public:
  // Connects in the background, with TLS unless `tls_context` is null.
  IngestConnection(const std::string& host, std::uint16_t port,
                   boost::asio::ssl::context* tls_context);

  // Requires is_writable().
  void send_message(std::uint8_t type, std::string_view body);
  // True if the connection is established and the kernel has accepted the previous message.
  [[nodiscard]] bool is_writable() const { return is_writable_; }

  // Rises when the TCP handshake completes, and again when that of TLS does.
  [[nodiscard]] int get_handshake_count() const { return handshake_count_; }

  // Waits for one I/O event, until `deadline` at most, and returns the next message if there is
  // one. After the last message of a failed connection, throws Error "disconnected", or
  // "bad_certificate" if the server failed verification.
  [[nodiscard]] std::optional<net::FramedMessage> receive_message(MonotonicTime deadline);

  // Makes it an I/O event when `descriptor` is next readable. Ignores -1. Every other call must
  // pass the same descriptor.
  void watch_descriptor(int descriptor);

 private:
  void handle_established(boost::system::error_code error);
  void start_read();
  [[noreturn]] void throw_failure();

  boost::asio::io_context io_context_{1};
  boost::asio::ip::tcp::socket socket_{io_context_};
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_stream_;
  boost::asio::posix::stream_descriptor watched_{io_context_};
  bool is_watching_ = false;
  net::IngestParser parser_;
  std::string read_buffer_ = std::string(4096, '\0');
  std::string write_buffer_;
  std::deque<net::FramedMessage> messages_;
  boost::system::error_code error_;
  bool is_writable_ = false;
  int handshake_count_ = 0;
};

}  // namespace vmesh::client
