#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "core/time.h"
#include "net/traffic_class.h"

namespace vmesh::net {

// A non-blocking UDP port that sends and receives in batches, with segmentation offload. Several
// sockets share the port, and each peer uses one of them: without root, a socket's buffers are too
// small for the bursts of many peers. No handler runs after destruction. Not thread-safe.
class DatagramSocket {
 public:
  using Endpoint = boost::asio::ip::udp::endpoint;
  // `arrival_time` is the kernel's, so it excludes the wait for this process.
  using DatagramHandler = std::function<void(std::string_view datagram, const Endpoint& source,
                                             MonotonicTime arrival_time)>;

  // `on_input_end`, which may be empty, follows the datagrams of each wakeup.
  // Port 0 selects a free port. Throws Error("listen_failed").
  DatagramSocket(boost::asio::io_context& io_context, Endpoint local_endpoint,
                 DatagramHandler on_datagram, std::function<void()> on_input_end = {},
                 TrafficClass traffic_class = TrafficClass::kPriority);
  DatagramSocket(const DatagramSocket&) = delete;
  DatagramSocket& operator=(const DatagramSocket&) = delete;

  [[nodiscard]] std::uint16_t get_port() const { return port_; }

  // Returns the bytes of a new datagram, which the caller fills before its next call. It leaves at
  // the next flush_datagrams, or earlier. One that the kernel refuses is lost.
  [[nodiscard]] std::span<char> add_datagram(std::size_t size, const Endpoint& destination);
  void queue_datagram(std::string_view datagram, const Endpoint& destination) {
    datagram.copy(add_datagram(datagram.size(), destination).data(), datagram.size());
  }
  void flush_datagrams();

 private:
  struct Socket : boost::asio::ip::udp::socket {
    using basic_datagram_socket::basic_datagram_socket;
    MonotonicTime drain_time = MonotonicClock::now();  // When no input was last waiting.
  };
  using SocketPointer = std::shared_ptr<Socket>;
  // Datagrams to one destination, of one size except for a shorter last one.
  struct Batch {
    Endpoint destination;
    std::size_t offset = 0;  // In output_.
    std::size_t size = 0;
    std::size_t segment_size = 0;
  };

  void wait_for_input(const SocketPointer& socket);
  // Returns true if more may be waiting.
  bool read_datagrams(Socket& socket);

  std::vector<SocketPointer> sockets_;
  std::uint16_t port_ = 0;
  DatagramHandler on_datagram_;
  std::function<void()> on_input_end_;
  std::unique_ptr<char[]> input_;
  std::unique_ptr<char[]> output_;
  std::size_t output_size_ = 0;
  std::vector<Batch> batches_;
  std::size_t output_socket_index_ = 0;
  bool uses_segmentation_ = true;
};

}  // namespace vmesh::net
