#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/datagram_socket.h"
#include "net/test_peer.h"

namespace vmesh::net {

// Puts itself between two peers, of which `dialer` sends first, and records what they send.
struct UdpRelay {
  UdpRelay(boost::asio::io_context& io_context, TestPeer& dialer, const TestPeer& listener)
      : server(boost::asio::ip::make_address(listener.info.host()),
               static_cast<std::uint16_t>(listener.info.peer_port())),
        socket(io_context, {server.address(), 0},
               [this](std::string_view datagram, const auto& source, MonotonicTime) {
                 if (source != server) client = source;
                 datagrams.emplace_back(datagram);
                 if (is_dropped()) return;
                 socket.queue_datagram(datagram, source == server ? client : server);
                 socket.flush_datagrams();
               }) {
    pb::NodeInfo info = listener.info;
    info.set_peer_port(socket.get_port());
    dialer.transport.update_peer(info);
  }

  DatagramSocket::Endpoint server;
  DatagramSocket::Endpoint client;
  std::vector<std::string> datagrams;
  std::function<bool()> is_dropped = [] { return false; };  // Decides on datagrams.back().
  DatagramSocket socket;
};

}  // namespace vmesh::net
