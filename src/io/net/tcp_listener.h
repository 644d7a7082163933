#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

namespace vmesh::net {

// How a listening socket uses SO_REUSEPORT.
enum class PortSharing : std::uint8_t {
  kNone,
  kFirst,       // Fails if the port is in use, then permits kAdditional sockets.
  kAdditional,  // Shares the port of a kFirst socket.
};

// Returns a non-blocking listening socket whose connections inherit TCP_NODELAY. Throws
// Error("listen_failed").
[[nodiscard]] boost::asio::ip::tcp::acceptor open_acceptor(
    boost::asio::io_context& io_context, const std::string& host, std::uint16_t port,
    PortSharing sharing = PortSharing::kNone);

// Accepts connections, and retries after errors such as EMFILE. Must be owned by a shared_ptr, and
// stops when that is released. Not thread-safe.
class TcpListener : public std::enable_shared_from_this<TcpListener> {
 public:
  using SocketHandler = std::function<void(boost::asio::ip::tcp::socket)>;

  // Throws Error("listen_failed").
  TcpListener(boost::asio::io_context& io_context, const std::string& host, std::uint16_t port,
              SocketHandler socket_handler);

  // Accepting is initially disabled.
  void set_accepting(bool accepting);

  [[nodiscard]] std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  [[nodiscard]] std::function<void(boost::system::error_code)> create_wait_handler();
  void accept_connection();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  SocketHandler socket_handler_;
  bool accepting_ = false;
  bool waiting_ = false;
};

}  // namespace vmesh::net
