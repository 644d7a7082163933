#pragma once

// UDP sockets that serve each local address of a wildcard port separately. The binding functions
// throw Error("listen_failed"), which names the setting `port_name`.

#include <boost/asio/ip/udp.hpp>
#include <optional>
#include <string_view>

#include "system/file_descriptor.h"

namespace vmesh::net {

// Fails if the port is in use.
[[nodiscard]] http::FileDescriptor bind_udp_port(const boost::asio::ip::udp::endpoint& endpoint,
                                                 std::string_view port_name);

// Binds one address of a wildcard port of bind_udp_port. The result receives that address's
// datagrams until it is closed.
[[nodiscard]] http::FileDescriptor share_udp_port(const boost::asio::ip::udp::endpoint& endpoint,
                                                  std::string_view port_name);

// Discards a datagram without blocking. Returns its local address if `socket` is a wildcard socket
// of bind_udp_port.
[[nodiscard]] std::optional<boost::asio::ip::address> receive_destination(int socket);

}  // namespace vmesh::net
