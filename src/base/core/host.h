#pragma once

#include <string>
#include <string_view>

#include "proto/directory.pb.h"

namespace vmesh {

// True for a DNS name, an IPv4 address, or an IPv6 address without brackets.
[[nodiscard]] bool is_valid_host(std::string_view host);

// Returns `host` as it appears in a URL, which puts an IPv6 address in brackets.
[[nodiscard]] std::string format_url_host(const std::string& host);

// Returns the host for viewers and broadcasters.
[[nodiscard]] inline const std::string& get_public_host(const pb::NodeInfo& node) {
  return node.public_host().empty() ? node.host() : node.public_host();
}

}  // namespace vmesh
