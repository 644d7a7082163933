#include "net/udp_port.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <bit>
#include <cstring>
#include <system_error>

#include "core/error.h"

namespace vmesh::net {
namespace {

namespace ip = boost::asio::ip;

void enable_option(const http::FileDescriptor& socket, int level, int name) {
  const int value = 1;
  ::setsockopt(socket.get_value(), level, name, &value, sizeof(value));
}

http::FileDescriptor open_socket(const ip::udp::endpoint& endpoint, std::string_view port_name,
                                 bool shares_port) {
  http::FileDescriptor socket(::socket(endpoint.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (shares_port) enable_option(socket, SOL_SOCKET, SO_REUSEPORT);
  if (::bind(socket.get_value(), endpoint.data(), endpoint.size()) != 0) {
    const std::string cause = std::generic_category().message(errno);
    throw Error("listen_failed", "cannot listen on host={}, {}={}: {}",
                endpoint.address().to_string(), port_name, endpoint.port(), cause);
  }
  return socket;
}

}  // namespace

http::FileDescriptor bind_udp_port(const ip::udp::endpoint& endpoint, std::string_view port_name) {
  http::FileDescriptor socket = open_socket(endpoint, port_name, false);
  if (!endpoint.address().is_unspecified()) return socket;
  enable_option(socket, SOL_SOCKET,
                SO_REUSEPORT);  // After the bind, which thus detects a conflict.
  if (endpoint.address().is_v4()) {
    enable_option(socket, IPPROTO_IP, IP_PKTINFO);
  } else {
    enable_option(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO);
  }
  return socket;
}

http::FileDescriptor share_udp_port(const ip::udp::endpoint& endpoint, std::string_view port_name) {
  return open_socket(endpoint, port_name, true);
}

std::optional<ip::address> receive_destination(int socket) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (::recvmsg(socket, &message, MSG_DONTWAIT) < 0) return std::nullopt;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr) return std::nullopt;
  if (header->cmsg_level == IPPROTO_IP) {
    in_pktinfo information{};
    std::memcpy(&information, CMSG_DATA(header), sizeof(information));
    return ip::address_v4(ntohl(information.ipi_spec_dst.s_addr));
  }
  in6_pktinfo information{};
  std::memcpy(&information, CMSG_DATA(header), sizeof(information));
  ip::address_v6 address(std::bit_cast<ip::address_v6::bytes_type>(information.ipi6_addr));
  if (address.is_multicast()) return std::nullopt;
  if (address.is_link_local()) address.scope_id(information.ipi6_ifindex);
  return address;
}

}  // namespace vmesh::net
