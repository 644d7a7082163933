#pragma once

#include <boost/asio/io_context.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "core/time.h"
#include "security/mutual_tls_context.h"
#include "security/revocation_list.h"

namespace vmesh::net {

struct AdminRequest {
  std::string method;
  std::string path;           // Without the query string. Not percent-decoded.
  std::string query;          // Without "?".
  std::string parameter;      // The path segment that "*" in the route matched.
  std::string authorization;  // The value of the Authorization header.
  std::string if_match;       // The value of the If-Match header.
  std::string body;
};

struct AdminReply {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  std::string etag{};  // With its quotes. Empty to send none.
};

// Whose certificate a route accepts.
enum class Access : std::uint8_t {
  kAdmin,
  kBackend,   // A backend's or an administrator's.
  kRecorder,  // A recorder's or an administrator's.
  kPublic,    // It needs none.
};

// Returns a reply with the body {"code", "message"}.
[[nodiscard]] AdminReply create_error_reply(int status, std::string_view code,
                                            std::string_view message);

// Sends the reply. Thread-safe. Ignores every call after the first, and calls after the connection
// has closed. Must be destroyed before the io_context.
using AdminResponder = std::function<void(AdminReply)>;

// Runs on the io_context's thread. If it throws Error, the reply is 400 with that error's code; if
// it throws another exception, 500.
using AdminHandler = std::function<void(const AdminRequest&, AdminResponder)>;

struct AdminServerOptions {
  std::string host;        // An IP address.
  std::uint16_t port = 0;  // 0 selects a free port.
  // At the limit, a new connection replaces the one that has waited longest for its client.
  std::size_t max_connection_count = 256;
  std::uint32_t max_header_size = 8192;
  std::size_t max_body_size = std::size_t{1} << 20;
  Duration idle_timeout = 30s;     // To receive one request, or to send one reply.
  Duration handler_timeout = 60s;  // The reply is 504 if the handler has not answered by then.
  security::MutualTlsPointer credentials;  // Without them, only public routes are reachable.
  const security::RevocationList* revocations = nullptr;  // Outlives the server.
};

// An HTTP/1.1 server for the admin port, which accepts both mutual TLS and plain HTTP. Runs on the
// caller's io_context, which has one thread. Not thread-safe. The destructor closes every
// connection.
class AdminServer {
 public:
  // Starts listening. Throws Error("listen_failed").
  AdminServer(boost::asio::io_context& io_context, const AdminServerOptions& options);
  ~AdminServer();
  AdminServer(const AdminServer&) = delete;
  AdminServer& operator=(const AdminServer&) = delete;

  // `path` may contain one "*", which matches one non-empty segment: "/v1/channels/*/recover".
  // A GET route also answers HEAD. Other requests get 404 or 405.
  // The route requires a certificate with `access`: it answers 401 without TLS, and 403 to
  // another role or a revoked id.
  void add_route(std::string method, std::string path, AdminHandler handler,
                 Access access = Access::kAdmin);
  // The route answers everyone, so it must change nothing and reveal nothing confidential.
  void add_public_route(std::string method, std::string path, AdminHandler handler);

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace vmesh::net
