#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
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
  // Connects in the background.
  IngestConnection(const std::string& host, std::uint16_t port);

  // Requires is_writable().
  void send_message(std::uint8_t type, std::string_view body);
  // True if the connection is established and the kernel has accepted the previous message.
  [[nodiscard]] bool is_writable() const { return is_writable_; }

  // Waits for one I/O event, until `deadline` at most, and returns the next message if there is
  // one. After the last message of a failed connection, throws Error "disconnected".
  [[nodiscard]] std::optional<net::FramedMessage> receive_message(MonotonicTime deadline);

  // Makes it an I/O event when `descriptor` is next readable. Ignores -1. Every other call must
  // pass the same descriptor.
  void watch_descriptor(int descriptor);

 private:
  void start_read();

  boost::asio::io_context io_context_{1};
  boost::asio::ip::tcp::socket socket_{io_context_};
  boost::asio::posix::stream_descriptor watched_{io_context_};
  bool is_watching_ = false;
  net::IngestParser parser_;
  std::string read_buffer_ = std::string(4096, '\0');
  std::string write_buffer_;
  std::deque<net::FramedMessage> messages_;
  boost::system::error_code error_;
  bool is_writable_ = false;
};

}  // namespace vmesh::client
