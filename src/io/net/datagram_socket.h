#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <functional>
#include <memory>
#include <string_view>

namespace vmesh::net {

// A non-blocking UDP socket. No handler runs after destruction. Not thread-safe.
class DatagramSocket {
 public:
  using Endpoint = boost::asio::ip::udp::endpoint;
  using DatagramHandler = std::function<void(std::string_view datagram, const Endpoint& source)>;

  // Throws Error("listen_failed").
  DatagramSocket(boost::asio::io_context& io_context, const Endpoint& local_endpoint,
                 DatagramHandler on_datagram);
  DatagramSocket(const DatagramSocket&) = delete;
  DatagramSocket& operator=(const DatagramSocket&) = delete;

  // Returns false if the kernel refused the datagram.
  bool send_datagram(std::string_view datagram, const Endpoint& destination);

 private:
  void wait_for_input();
  void read_datagrams();

  std::shared_ptr<boost::asio::ip::udp::socket> socket_;
  DatagramHandler on_datagram_;
};

}  // namespace vmesh::net
