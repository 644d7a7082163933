#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "core/time.h"

namespace vmesh::net {

// Races connection attempts to one endpoint. A new attempt does not cancel the oldest, so retries
// can be more frequent than the round-trip time. Destruction cancels all. Not thread-safe.
class TcpDialer {
 public:
  using Socket = std::shared_ptr<boost::asio::ip::tcp::socket>;
  // Receives the first socket that connects, non-blocking. The other attempts are then cancelled.
  using SocketHandler = std::function<void(Socket)>;

  TcpDialer(boost::asio::io_context& io_context, boost::asio::ip::address local_address,
            boost::asio::ip::tcp::endpoint remote_endpoint, SocketHandler on_connected);
  TcpDialer(const TcpDialer&) = delete;
  TcpDialer& operator=(const TcpDialer&) = delete;

  // Starts an attempt, unless the last one started less than `min_interval` ago.
  void start_attempt(MonotonicTime now, Duration min_interval);
  void cancel_expired_attempts(MonotonicTime now);

  [[nodiscard]] bool has_attempts() const { return !attempts_.empty(); }
  // The cause of the last failed attempt, or timed_out if none has failed.
  [[nodiscard]] boost::system::error_code get_last_error() const { return last_error_; }

 private:
  struct Attempt {
    Socket socket;
    MonotonicTime start_time;
  };

  [[nodiscard]] Socket open_socket() const;
  void finish_attempt(const Socket& socket, boost::system::error_code error);

  boost::asio::io_context& io_context_;
  boost::asio::ip::address local_address_;
  boost::asio::ip::tcp::endpoint remote_endpoint_;
  SocketHandler on_connected_;
  std::vector<Attempt> attempts_;  // Oldest first.
  Throttle throttle_;
  boost::system::error_code last_error_ = boost::asio::error::timed_out;
};

}  // namespace vmesh::net
