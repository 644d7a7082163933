#include "net/tcp_dialer.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "net/traffic_class.h"

namespace vmesh::net {
namespace {

using boost::asio::ip::tcp;

constexpr std::size_t kMaxAttemptCount = 4;
constexpr Duration kAttemptTimeout = 3s;
// The kernel closes a connection whose data stays unacknowledged for this long.
constexpr int kUserTimeoutMilliseconds = 15'000;

void set_integer_option(tcp::socket& socket, int level, int name, int value) {
  if (::setsockopt(socket.native_handle(), level, name, &value, sizeof value) != 0) {
    throw boost::system::system_error(errno, boost::system::system_category());
  }
}

}  // namespace

TcpDialer::TcpDialer(boost::asio::io_context& io_context, boost::asio::ip::address local_address,
                     tcp::endpoint remote_endpoint, SocketHandler on_connected)
    : io_context_(io_context),
      local_address_(std::move(local_address)),
      remote_endpoint_(std::move(remote_endpoint)),
      on_connected_(std::move(on_connected)) {}

void TcpDialer::start_attempt(MonotonicTime now, Duration min_interval) {
  if (!throttle_.try_acquire(now, min_interval)) return;
  cancel_expired_attempts(now);
  if (attempts_.size() == kMaxAttemptCount) attempts_.erase(attempts_.begin() + 1);
  try {
    attempts_.push_back({open_socket(), now});
  } catch (const boost::system::system_error& error) {
    last_error_ = error.code();
    return;
  }
  const Socket& socket = attempts_.back().socket;
  socket->async_connect(remote_endpoint_, [this, weak_socket = std::weak_ptr(socket)](
                                              boost::system::error_code error) {
    // Only attempts_ owns a connecting socket, so a live socket implies a live dialer.
    if (const Socket live_socket = weak_socket.lock()) finish_attempt(live_socket, error);
  });
}

void TcpDialer::cancel_expired_attempts(MonotonicTime now) {
  std::erase_if(attempts_, [now](const Attempt& attempt) {
    return now - attempt.start_time > kAttemptTimeout;
  });
}

TcpDialer::Socket TcpDialer::open_socket() const {
  auto socket = std::make_shared<tcp::socket>(io_context_, remote_endpoint_.protocol());
  socket->non_blocking(true);
  socket->set_option(tcp::no_delay(true));
  mark_priority_traffic(socket->native_handle());
  set_integer_option(*socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMilliseconds);
  if (!local_address_.is_unspecified()) {
    // Defers the choice of a port to connect, so that different destinations can share one.
    set_integer_option(*socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    socket->bind({local_address_, 0});
  }
  return socket;
}

void TcpDialer::finish_attempt(const Socket& socket, boost::system::error_code error) {
  if (error) {
    last_error_ = error;
    std::erase_if(attempts_, [&](const Attempt& attempt) { return attempt.socket == socket; });
    return;
  }
  last_error_ = boost::asio::error::timed_out;
  attempts_.clear();
  on_connected_(socket);
}

}  // namespace vmesh::net
