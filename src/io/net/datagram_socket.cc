#include "net/datagram_socket.h"

#include <array>

#include "core/error.h"
#include "net/traffic_class.h"

namespace vmesh::net {

namespace asio = boost::asio;
using asio::ip::udp;

DatagramSocket::DatagramSocket(asio::io_context& io_context, const Endpoint& local_endpoint,
                               DatagramHandler on_datagram)
    : on_datagram_(std::move(on_datagram)) {
  constexpr int kReceiveBufferSize = 2 << 20;  // The kernel lowers it to net.core.rmem_max.
  try {
    socket_ = std::make_shared<udp::socket>(io_context, local_endpoint);
    socket_->non_blocking(true);
    mark_priority_traffic(socket_->native_handle());
    socket_->set_option(udp::socket::receive_buffer_size(kReceiveBufferSize));
  } catch (const boost::system::system_error& error) {
    throw Error("listen_failed", "cannot bind UDP host={}, port={}: {}",
                local_endpoint.address().to_string(), local_endpoint.port(),
                error.code().message());
  }
  wait_for_input();
}

bool DatagramSocket::send_datagram(std::string_view datagram, const Endpoint& destination) {
  boost::system::error_code error;
  socket_->send_to(asio::buffer(datagram), destination, 0, error);
  return !error;
}

void DatagramSocket::wait_for_input() {
  socket_->async_wait(udp::socket::wait_read,
                      [this, weak_socket = std::weak_ptr(socket_)](boost::system::error_code) {
                        if (!weak_socket.expired()) read_datagrams();
                      });
}

void DatagramSocket::read_datagrams() {
  constexpr int kMaxDatagramsPerWakeup = 256;
  std::array<char, 2048> buffer{};  // A longer datagram is truncated, and fails authentication.
  for (int index = 0; index < kMaxDatagramsPerWakeup; ++index) {
    Endpoint source;
    boost::system::error_code error;
    const std::size_t size = socket_->receive_from(asio::buffer(buffer), source, 0, error);
    if (error) break;
    on_datagram_({buffer.data(), size}, source);
  }
  wait_for_input();
}

}  // namespace vmesh::net
