#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "core/time.h"
#include "security/mutual_tls_context.h"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}  // namespace ssl
}  // namespace boost::asio

namespace vmesh::net {

struct HttpAddress {
  std::string host;  // An IP address or a DNS name.
  std::uint16_t port = 0;
  // If set, requests use mutual TLS, and the server needs a certificate of the same authority.
  security::MutualTlsPointer credentials;
  // If set, requests use HTTPS, and the server's certificate must name `host`. See public_tls.h.
  std::shared_ptr<boost::asio::ssl::context> public_tls_context;

  bool operator==(const HttpAddress& other) const {
    return host == other.host && port == other.port;
  }
};

// Parses "HOST:PORT" or "http://HOST:PORT". Throws Error "bad_address".
[[nodiscard]] HttpAddress parse_http_address(std::string_view text);
// Returns "HOST:PORT", with an IPv6 address in brackets.
[[nodiscard]] std::string format_http_address(const HttpAddress& address);

struct ClientRequest {
  std::string method = "GET";
  std::string target = "/";
  std::string body;                           // Sent as application/json.
  Duration timeout = 5s;                      // For connecting, sending and receiving together.
  std::optional<security::Role> server_role;  // If set, a server with another role is sent nothing.
  std::set<std::string> revoked_ids;          // Nor is one whose certificate has one of these ids.
  std::string if_match{};                     // Sent as that header, unless it is empty.
};

struct ClientResponse {
  int status = 0;  // 0 if no response arrived. The server may still have executed the request.
  std::string body;
  std::string error;                          // Why status is 0. Names the address.
  HttpAddress address;                        // Where the request went.
  std::optional<security::Role> server_role;  // Also set if the request was refused for it.
  std::string server_id;                      // Of the server's certificate, with mutual TLS.
};

// An HTTP/1.1 client with a pool of keep-alive connections. Not thread-safe: use it on the thread
// that runs `io_context`.
class HttpClient {
 public:
  using Callback = std::function<void(ClientResponse)>;
  using BodyHandler = std::function<void(const std::string& bytes)>;
  using Stream = std::shared_ptr<void>;  // Its destruction closes the connection.

  // Connects from the IP address `source_host`, unless that is empty.
  explicit HttpClient(boost::asio::io_context& io_context, const std::string& source_host = {});
  // Callbacks of unfinished requests are never called.
  ~HttpClient();
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;

  // Calls `callback` once, after returning. Concurrent requests use separate connections. If the
  // server has closed a pooled connection, the request is sent again on a new one.
  void send_request(const HttpAddress& address, const ClientRequest& request, Callback callback);
  // The same for a body without an end, which goes to `on_body` as it arrives. request.timeout ends
  // at its first byte. Neither handler runs after the result is destroyed, which each of them may
  // do.
  [[nodiscard]] Stream open_stream(const HttpAddress& address, const ClientRequest& request,
                                   BodyHandler on_body, Callback callback);

 private:
  struct Pool;
  class Exchange;
  std::shared_ptr<Pool> pool_;
};

// Blocks until the response arrives or request.timeout passes.
[[nodiscard]] ClientResponse send_request(const HttpAddress& address, const ClientRequest& request);

// True for a status from 200 to 499: another server would give the same answer.
[[nodiscard]] bool is_definitive(const ClientResponse& response);

// Sends `request` to `addresses` in order. It starts the next attempt when one fails or after
// `hedge_delay`, and blocks until a response satisfies `is_accepted`. If none does, it returns a
// rejected response, preferring one with a status. Several servers may execute the request, so for
// one that is not idempotent, hedge GET /readyz and then send to ClientResponse::address.
[[nodiscard]] ClientResponse send_hedged_request(
    const std::vector<HttpAddress>& addresses, const ClientRequest& request,
    Duration hedge_delay = 100ms,
    const std::function<bool(const ClientResponse&)>& is_accepted = is_definitive);

}  // namespace vmesh::net
