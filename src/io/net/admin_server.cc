#include "net/admin_server.h"

#include <fmt/ranges.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "core/error.h"
#include "core/error_json.h"
#include "net/http_stream.h"
#include "net/tcp_listener.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
namespace beast_http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kCloseTimeout = 1s;
constexpr std::size_t kReadSize = 16384;
constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";

struct Route {
  std::string method;
  std::string path;
  AdminHandler handler;
  Access access = Access::kAdmin;
};

// Returns the segment that "*" matches, which is empty if `pattern` has none.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  const std::size_t wildcard = pattern.find('*');
  if (wildcard == std::string_view::npos) {
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, wildcard))) return std::nullopt;
  path.remove_prefix(wildcard);
  const std::string_view segment = path.substr(0, path.find('/'));
  if (segment.empty() || path.substr(segment.size()) != pattern.substr(wildcard + 1)) {
    return std::nullopt;
  }
  return segment;
}

// One connection. Its pending operations own it.
class Session : public std::enable_shared_from_this<Session> {
 public:
  // `options` and `routes` must stay valid until close().
  Session(tcp::socket socket, const AdminServerOptions& options, const std::vector<Route>& routes)
      : stream_(std::move(socket)),
        timer_(socket_.get_executor()),
        options_(options),
        routes_(routes) {}

  void detect_protocol() {
    set_timeout(options_.idle_timeout);
    socket_.async_receive(asio::buffer(&first_byte_, 1), tcp::socket::message_peek,
                          continue_with(&Session::handle_first_byte));
  }

  void read_header() {
    is_head_ = false;
    keep_alive_ = false;
    parser_ = std::make_unique<Parser>();
    parser_->header_limit(options_.max_header_size);
    parser_->body_limit(options_.max_body_size);
    set_timeout(options_.idle_timeout);
    beast_http::async_read_header(stream_, buffer_, *parser_,
                                  continue_with(&Session::handle_header));
  }

  void send_reply(AdminReply reply) {
    awaiting_reply_ = false;
    response_.result(static_cast<unsigned>(reply.status));
    response_.set(beast_http::field::content_type, reply.content_type);
    response_.set("X-Content-Type-Options", "nosniff");
    if (!reply.etag.empty()) response_.set(beast_http::field::etag, reply.etag);
    response_.keep_alive(keep_alive_);
    if (reply.status != 204) response_.content_length(reply.body.size());
    if (reply.status != 204 && !is_head_) response_.body() = std::move(reply.body);
    set_timeout(options_.idle_timeout);
    beast_http::async_write(stream_, response_, continue_with(&Session::handle_reply_sent));
  }

  // Returns when the session began to wait for its client, or nothing while it waits for a handler.
  [[nodiscard]] std::optional<MonotonicTime> get_wait_start_time() const {
    return awaiting_reply_ ? std::nullopt : std::optional(wait_start_time_);
  }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }

  void close() {
    error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
  }

 private:
  using Parser = beast_http::request_parser<beast_http::string_body>;

  // Returns a completion handler that calls `step` if the operation succeeded.
  std::function<void(error_code, std::size_t)> continue_with(void (Session::*step)()) {
    return [self = shared_from_this(), step](error_code error, std::size_t) {
      if (!self->socket_.is_open()) return;
      error ? self->handle_error(error) : std::invoke(step, *self);
    };
  }

  void set_timeout(Duration timeout) {
    wait_start_time_ = MonotonicClock::now();
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this()](error_code error) {
      if (error || !self->socket_.is_open()) return;
      if (MonotonicClock::now() >= self->timer_.expiry()) self->handle_timeout();
    });
  }

  void handle_timeout() {
    if (!awaiting_reply_) return close();
    send_reply(create_error_reply(
        504, "timeout", fmt::format("no reply within {} s", to_seconds(options_.handler_timeout))));
  }

  void handle_error(error_code error) {
    if (error == beast_http::error::header_limit) {
      send_reply(create_error_reply(
          431, "header_too_large",
          fmt::format("request header exceeds {} bytes", options_.max_header_size)));
    } else if (error == beast_http::error::body_limit) {
      send_reply(
          create_error_reply(413, "body_too_large",
                             fmt::format("request body exceeds {} bytes", options_.max_body_size)));
    } else if (error.category() == make_error_code(beast_http::error::bad_method).category() &&
               error != beast_http::error::end_of_stream) {
      send_reply(create_error_reply(400, "bad_request", "malformed request: " + error.message()));
    } else {
      close();
    }
  }

  void handle_first_byte() {
    if (first_byte_ != SSL3_RT_HANDSHAKE || !options_.credentials) return read_header();
    stream_.start_tls(options_.credentials, security::MutualTlsSession::Side::kServer,
                      [self = shared_from_this()](const std::string& error) {
                        error.empty() ? self->read_header() : self->close();
                      });
  }

  // Runs for each request, so a revocation also applies to open connections.
  [[nodiscard]] std::optional<AdminReply> find_refusal(Access access) const {
    if (access == Access::kPublic) return std::nullopt;
    const security::Role role = access == Access::kBackend    ? security::Role::kBackend
                                : access == Access::kRecorder ? security::Role::kRecorder
                                                              : security::Role::kAdmin;
    const std::string role_name(format_role(role));
    const bool needs_admin = access == Access::kAdmin;
    const security::Identity* identity = stream_.find_peer_identity();
    if (identity == nullptr) {
      return create_error_reply(
          401, "unauthenticated",
          fmt::format("this path requires HTTPS with the client certificate of an administrator{}",
                      needs_admin ? "" : " or a " + role_name));
    }
    if (identity->role != security::Role::kAdmin && identity->role != role) {
      return create_error_reply(
          403, "forbidden",
          fmt::format("the certificate has {}, expected role=admin{}", format_identity(*identity),
                      needs_admin ? "" : " or role=" + role_name));
    }
    if (options_.revocations != nullptr && options_.revocations->contains(identity->id)) {
      return create_error_reply(403, "revoked", fmt::format("id={} is revoked", identity->id));
    }
    return std::nullopt;
  }

  void handle_header() {
    if (!boost::beast::iequals(parser_->get()[beast_http::field::expect], "100-continue")) {
      return read_body();
    }
    asio::async_write(stream_, asio::buffer(kContinueResponse), continue_with(&Session::read_body));
  }

  void read_body() {
    beast_http::async_read(stream_, buffer_, *parser_, continue_with(&Session::handle_request));
  }

  void handle_request() {
    auto message = parser_->release();
    keep_alive_ = message.keep_alive() && message.version() == 11;
    is_head_ = message.method() == beast_http::verb::head;
    const std::string_view target = message.target();
    const std::size_t separator = target.find('?');
    route_request({
        .method = is_head_ ? "GET" : std::string(message.method_string()),
        .path = std::string(target.substr(0, separator)),
        .query = std::string(separator == std::string::npos ? "" : target.substr(separator + 1)),
        .authorization = std::string(message[beast_http::field::authorization]),
        .if_match = std::string(message[beast_http::field::if_match]),
        .body = std::move(message.body()),
    });
  }

  void route_request(AdminRequest request) {
    std::vector<std::string_view> methods;
    for (const Route& route : routes_) {
      const auto parameter = match_path(route.path, request.path);
      if (!parameter) continue;
      if (route.method == request.method) {
        if (auto refusal = find_refusal(route.access)) {
          return send_reply(std::move(*refusal));
        }
        request.parameter = *parameter;
        return call_handler(route.handler, request);
      }
      methods.push_back(route.method);
    }
    if (methods.empty()) {
      return send_reply(create_error_reply(404, "not_found", "no route for path=" + request.path));
    }
    const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
    response_.set(beast_http::field::allow, allowed);
    send_reply(create_error_reply(
        405, "method_not_allowed",
        fmt::format("method={} for path={}, expected {}", request.method, request.path, allowed)));
  }

  void call_handler(const AdminHandler& handler, const AdminRequest& request) {
    awaiting_reply_ = true;
    set_timeout(options_.handler_timeout);
    const AdminResponder respond = create_responder();
    try {
      handler(request, respond);
    } catch (const Error& error) {
      respond(create_error_reply(400, error.get_code(), error.get_message()));
    } catch (const std::exception& error) {
      respond(create_error_reply(500, "internal", error.what()));
    }
  }

  AdminResponder create_responder() {
    return [weak_self = weak_from_this(), executor = socket_.get_executor(),
            request_number = ++request_number_](AdminReply reply) {
      asio::post(executor, [weak_self, request_number, reply = std::move(reply)]() mutable {
        const auto self = weak_self.lock();
        if (self && self->socket_.is_open() && self->awaiting_reply_ &&
            self->request_number_ == request_number) {
          self->send_reply(std::move(reply));
        }
      });
    };
  }

  void handle_reply_sent() {
    response_ = {};
    if (keep_alive_) return read_header();
    // Closing a socket with unread input sends a reset, which can discard the reply.
    error_code ignored;
    socket_.shutdown(tcp::socket::shutdown_send, ignored);
    set_timeout(kCloseTimeout);
    discard_input();
  }

  void discard_input() {
    buffer_.clear();
    stream_.async_read_some(buffer_.prepare(kReadSize), continue_with(&Session::discard_input));
  }

  HttpStream stream_;
  tcp::socket& socket_ = stream_.get_socket();
  asio::steady_timer timer_;
  const AdminServerOptions& options_;
  const std::vector<Route>& routes_;
  boost::beast::flat_buffer buffer_{options_.max_header_size + 4 * kReadSize};
  std::unique_ptr<Parser> parser_;
  beast_http::response<beast_http::string_body> response_;
  MonotonicTime wait_start_time_;
  std::uint64_t request_number_ = 0;
  std::uint8_t first_byte_ = 0;
  bool awaiting_reply_ = false;
  bool is_head_ = false;
  bool keep_alive_ = false;
};

}  // namespace

class AdminServer::Implementation {
 public:
  Implementation(asio::io_context& io_context, AdminServerOptions options)
      : options_(std::move(options)),
        listener_(std::make_shared<TcpListener>(
            io_context, options_.host, options_.port,
            [this](tcp::socket socket) { add_session(std::move(socket)); })) {
    listener_->set_accepting(true);
  }

  void close_sessions() {
    for (const auto& weak_session : sessions_) {
      if (const auto session = weak_session.lock()) session->close();
    }
  }

  void add_route(Route route) { routes_.push_back(std::move(route)); }
  [[nodiscard]] std::uint16_t get_port() const { return listener_->get_port(); }

 private:
  // Returns false if every session waits for a handler.
  bool close_longest_waiting_session() {
    std::shared_ptr<Session> oldest;
    for (const auto& weak_session : sessions_) {
      const auto session = weak_session.lock();
      const auto time = session->get_wait_start_time();
      if (time && (!oldest || time < oldest->get_wait_start_time())) oldest = session;
    }
    if (oldest) oldest->close();
    return oldest != nullptr;
  }

  void add_session(tcp::socket socket) {
    std::erase_if(sessions_, [](const auto& weak_session) {
      const auto session = weak_session.lock();
      return !session || !session->is_open();
    });
    const bool is_admitted =
        sessions_.size() < options_.max_connection_count || close_longest_waiting_session();
    const auto session = std::make_shared<Session>(std::move(socket), options_, routes_);
    sessions_.push_back(session);
    if (is_admitted) return session->detect_protocol();
    session->send_reply(
        create_error_reply(503, "overloaded",
                           fmt::format("admin port has reached its limit of {} connections",
                                       options_.max_connection_count)));
  }

  AdminServerOptions options_;
  std::vector<Route> routes_;
  std::vector<std::weak_ptr<Session>> sessions_;
  std::shared_ptr<TcpListener> listener_;
};

AdminReply create_error_reply(int status, std::string_view code, std::string_view message) {
  return {.status = status, .body = format_error_json(code, message)};
}

AdminServer::AdminServer(asio::io_context& io_context, const AdminServerOptions& options)
    : implementation_(std::make_shared<Implementation>(io_context, options)) {}

AdminServer::~AdminServer() { implementation_->close_sessions(); }

void AdminServer::add_route(std::string method, std::string path, AdminHandler handler,
                            Access access) {
  implementation_->add_route({std::move(method), std::move(path), std::move(handler), access});
}

void AdminServer::add_public_route(std::string method, std::string path, AdminHandler handler) {
  add_route(std::move(method), std::move(path), std::move(handler), Access::kPublic);
}

std::uint16_t AdminServer::get_port() const { return implementation_->get_port(); }

}  // namespace vmesh::net
