#include "net/tcp_listener.h"

#include <sys/socket.h>

#include <utility>

#include "core/error.h"
#include "core/time.h"
#include "net/traffic_class.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kAcceptRetryDelay = 100ms;
constexpr int kBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.

void enable_port_sharing(tcp::acceptor& acceptor) {
  const int enabled = 1;
  if (setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &enabled, sizeof enabled) !=
      0) {
    throw boost::system::system_error(errno, boost::system::system_category());
  }
}

}  // namespace

tcp::acceptor open_acceptor(asio::io_context& io_context, const std::string& host,
                            std::uint16_t port, PortSharing sharing) {
  try {
    const tcp::endpoint endpoint(asio::ip::make_address(host), port);
    tcp::acceptor acceptor(io_context, endpoint.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.set_option(tcp::no_delay(true));
    acceptor.non_blocking(true);
    if (sharing == PortSharing::kAdditional) enable_port_sharing(acceptor);
    acceptor.bind(endpoint);
    if (sharing == PortSharing::kFirst) enable_port_sharing(acceptor);
    acceptor.listen(kBacklog);
    return acceptor;
  } catch (const boost::system::system_error& error) {
    throw Error("listen_failed", "cannot listen on host={}, port={}: {}", host, port,
                error.code().message());
  }
}

TcpListener::TcpListener(asio::io_context& io_context, const std::string& host, std::uint16_t port,
                         SocketHandler socket_handler)
    : acceptor_(open_acceptor(io_context, host, port)),
      retry_timer_(io_context),
      socket_handler_(std::move(socket_handler)) {
  set_traffic_class(acceptor_.native_handle(), TrafficClass::kPriority);
}

void TcpListener::set_accepting(bool accepting) {
  accepting_ = accepting;
  if (accepting_ && !waiting_) {
    acceptor_.async_wait(tcp::acceptor::wait_read, create_wait_handler());
  }
}

std::function<void(boost::system::error_code)> TcpListener::create_wait_handler() {
  waiting_ = true;
  return [weak_self = weak_from_this()](boost::system::error_code) {
    if (const auto self = weak_self.lock()) self->accept_connection();
  };
}

void TcpListener::accept_connection() {
  waiting_ = false;
  if (!accepting_) return;
  boost::system::error_code error;
  tcp::socket socket = acceptor_.accept(error);
  if (error && error != asio::error::would_block && error != asio::error::connection_aborted) {
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait(create_wait_handler());
    return;
  }
  acceptor_.async_wait(tcp::acceptor::wait_read, create_wait_handler());
  if (!error) socket_handler_(std::move(socket));
}

}  // namespace vmesh::net
