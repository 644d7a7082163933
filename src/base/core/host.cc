#include "core/host.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cctype>

namespace vmesh {

bool is_valid_host(std::string_view host) {
  constexpr std::size_t kMaxNameLength = 253;
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == ':';
  };
  if (host.empty() || host.size() > kMaxNameLength ||
      !std::ranges::all_of(host, is_host_character)) {
    return false;
  }
  in6_addr address{};
  return host.find(':') == std::string_view::npos ||
         ::inet_pton(AF_INET6, std::string(host).c_str(), &address) == 1;
}

std::string format_url_host(const std::string& host) {
  return host.find(':') == std::string::npos ? host : "[" + host + "]";
}

}  // namespace vmesh
