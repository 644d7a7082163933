#pragma once

// Keeps a backend's webhook from reaching the controller's own network.

#include <boost/asio/ip/address.hpp>
#include <string>

namespace vmesh::webhook {

// False for loopback, private, link-local, multicast and reserved addresses, also where an IPv6
// address embeds one.
[[nodiscard]] bool is_public_address(const boost::asio::ip::address& address);

// Throws Error("bad_url") unless `url` is an http or https URL without credentials. Throws
// Error("private_address") if its host is certainly not public, unless `allows_private` is set.
// Resolves no name, so each connection must check its address too.
void check_url(const std::string& url, bool allows_private);

}  // namespace vmesh::webhook
