#include "webhook/address_guard.h"

#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <memory>
#include <optional>

#include "core/error.h"

namespace vmesh::webhook {
namespace {

namespace ip = boost::asio::ip;

// IANA's special-purpose ranges that are not globally reachable, and multicast.
constexpr std::array kPrivateV4Networks = {
    "0.0.0.0/8",     "10.0.0.0/8",      "100.64.0.0/10",  "127.0.0.0/8",    "169.254.0.0/16",
    "172.16.0.0/12", "192.0.0.0/24",    "192.0.2.0/24",   "192.88.99.0/24", "192.168.0.0/16",
    "198.18.0.0/15", "198.51.100.0/24", "203.0.113.0/24", "224.0.0.0/3"};
// Those within global unicast. They include Teredo and 6to4, which tunnel to any IPv4 address.
constexpr std::array kPrivateV6Networks = {"2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20"};

bool is_in_network(const ip::address_v4& address, const char* text) {
  const ip::network_v4 network = ip::make_network_v4(text);
  return ip::network_v4(address, network.prefix_length()).network() == network.network();
}

bool is_in_network(const ip::address_v6& address, const char* text) {
  const ip::network_v6 network = ip::make_network_v6(text);
  return ip::network_v6(address, network.prefix_length()).network().to_bytes() ==
         network.network().to_bytes();
}

template <typename Address, typename Networks>
bool is_in_any_network(const Address& address, const Networks& networks) {
  return std::ranges::any_of(networks,
                             [&](const char* text) { return is_in_network(address, text); });
}

std::optional<std::string> find_part(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  if (curl_url_get(url, part, &text, 0) != CURLUE_OK) return std::nullopt;
  return std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get();
}

}  // namespace

bool is_public_address(const ip::address& address) {
  if (address.is_v4()) return !is_in_any_network(address.to_v4(), kPrivateV4Networks);
  const ip::address_v6 v6 = address.to_v6();
  if (v6.is_v4_mapped() || is_in_network(v6, "64:ff9b::/96")) {  // The latter is NAT64's.
    const ip::address_v6::bytes_type bytes = v6.to_bytes();
    return is_public_address(ip::address_v4({bytes[12], bytes[13], bytes[14], bytes[15]}));
  }
  return is_in_network(v6, "2000::/3") && !is_in_any_network(v6, kPrivateV6Networks);
}

void check_url(const std::string& url, bool allows_private) {
  if (!std::ranges::all_of(url, [](char character) { return character > ' ' && character <= '~'; }))
    throw Error("bad_url", "url has a space, a control character or a non-ASCII character");
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  if (const CURLUcode code = curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0)) {
    throw Error("bad_url", "url is invalid ({}), expected https://HOST/PATH",
                curl_url_strerror(code));
  }
  const std::string scheme = find_part(parsed.get(), CURLUPART_SCHEME).value_or("");
  if (scheme != "http" && scheme != "https")
    throw Error("bad_url", "url has scheme={}, expected https or http", scheme);
  if (find_part(parsed.get(), CURLUPART_USER) || find_part(parsed.get(), CURLUPART_PASSWORD))
    throw Error("bad_url", "url has a user or a password; the signature authenticates requests");
  // libcurl has normalized forms such as 0x7f.1.
  const std::string host = boost::trim_copy_if(
      boost::to_lower_copy(find_part(parsed.get(), CURLUPART_HOST).value_or("")),
      boost::is_any_of("[]."));
  boost::system::error_code error;
  const ip::address address = ip::make_address(host, error);
  const bool is_private =
      error ? ("." + host).ends_with(".localhost") : !is_public_address(address);
  if (is_private && !allows_private) {
    throw Error("private_address",
                "host={} is a loopback or private address, which needs the controller setting "
                "allow_private_webhooks=true",
                host);
  }
}

}  // namespace vmesh::webhook
