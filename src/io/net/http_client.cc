#include "net/http_client.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <charconv>
#include <limits>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "core/error.h"
#include "net/http_stream.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr std::size_t kMaxIdleConnectionsPerAddress = 128;
constexpr std::uint64_t kMaxResponseBytes = 64 << 20;
constexpr std::size_t kReadBufferBytes = 64 << 10;

}  // namespace

HttpAddress parse_http_address(std::string_view text) {
  std::string_view authority = text;
  if (authority.starts_with("http://")) authority.remove_prefix(7);
  if (authority.ends_with('/')) authority.remove_suffix(1);
  const std::size_t colon = authority.rfind(':');
  std::string_view host = authority.substr(0, colon);
  const std::string_view port_text =
      colon == std::string_view::npos ? "" : authority.substr(colon + 1);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  std::uint16_t port = 0;
  const char* port_start = port_text.data();
  const char* port_end = port_start + port_text.size();
  if (std::from_chars(port_start, port_end, port).ptr != port_end || port == 0 || host.empty() ||
      host.find('/') != std::string_view::npos) {
    throw Error("bad_address", "address=\"{}\", expected HOST:PORT or http://HOST:PORT", text);
  }
  return {std::string(host), port};
}

std::string format_http_address(const HttpAddress& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

struct HttpClient::Pool {
  asio::io_context* io_context = nullptr;
  std::optional<asio::ip::address> source_address;
  using Key =
      std::tuple<std::string, security::MutualTlsPointer, std::shared_ptr<asio::ssl::context>>;
  std::map<Key, std::vector<std::unique_ptr<HttpStream>>> idle_connections;
  bool closed = false;
};

// One request and its response.
class HttpClient::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(std::shared_ptr<Pool> pool, HttpAddress address, Callback callback,
           BodyHandler on_body = {})
      : pool_(std::move(pool)),
        address_(std::move(address)),
        authority_(format_http_address(address_)),
        callback_(std::move(callback)),
        on_body_(std::move(on_body)),
        resolver_(*pool_->io_context),
        timer_(*pool_->io_context) {}

  void start(const ClientRequest& request) {
    request_.method_string(request.method);
    request_.target(request.target);
    request_.set(http::field::host, authority_);
    if (!request.body.empty()) request_.set(http::field::content_type, "application/json");
    if (!request.if_match.empty()) request_.set(http::field::if_match, request.if_match);
    request_.body() = request.body;
    request_.prepare_payload();
    server_role_ = request.server_role;
    revoked_ids_ = request.revoked_ids;

    timer_.expires_after(request.timeout);
    timer_.async_wait([self = shared_from_this(), timeout = request.timeout](ErrorCode error) {
      if (!error) self->fail(fmt::format("no response within {:g} s", to_seconds(timeout)));
    });
    auto& idle = pool_->idle_connections[get_pool_key()];
    reused_ = !idle.empty();
    if (!reused_) return resolve_host();
    stream_ = std::move(idle.back());
    idle.pop_back();
    asio::post(*pool_->io_context, [self = shared_from_this()] { self->write_request(); });
  }

  void cancel() {
    callback_ = nullptr;
    close_connection();
    timer_.cancel();
  }

 private:
  [[nodiscard]] Pool::Key get_pool_key() const {
    return {authority_, address_.credentials, address_.public_tls_context};
  }

  void resolve_host() {
    ErrorCode parse_error;
    const asio::ip::address literal = asio::ip::make_address(address_.host, parse_error);
    if (!parse_error) {
      endpoints_ = {{literal, address_.port}};
      return connect_endpoint(0);
    }
    resolver_.async_resolve(
        address_.host, std::to_string(address_.port),
        [self = shared_from_this()](ErrorCode error, const tcp::resolver::results_type& results) {
          if (error || !self->callback_) return self->fail(error.message());
          self->endpoints_.assign(results.begin(), results.end());
          self->connect_endpoint(0);
        });
  }

  void connect_endpoint(std::size_t index) {
    ErrorCode setup_error;
    stream_ = std::make_unique<HttpStream>(tcp::socket(*pool_->io_context));
    tcp::socket& socket = stream_->get_socket();
    socket.open(endpoints_[index].protocol(), setup_error);
    if (!setup_error) socket.set_option(tcp::no_delay(true), setup_error);
    const std::optional<asio::ip::address>& source = pool_->source_address;
    if (!setup_error && source) socket.bind({*source, 0}, setup_error);
    auto handler = [self = shared_from_this(), index](ErrorCode error) {
      if (!self->callback_) return;
      if (!error) return self->start_tls();
      if (index + 1 < self->endpoints_.size()) return self->connect_endpoint(index + 1);
      self->fail(error.message());
    };
    if (!setup_error) return socket.async_connect(endpoints_[index], std::move(handler));
    asio::post(*pool_->io_context, [handler, setup_error] { handler(setup_error); });
  }

  void start_tls() {
    const auto handler = [self = shared_from_this()](const std::string& error) {
      error.empty() ? self->write_request() : self->fail("TLS failed: " + error);
    };
    if (address_.credentials) {
      stream_->start_tls(address_.credentials, security::MutualTlsSession::Side::kClient, handler);
    } else if (address_.public_tls_context) {
      stream_->start_public_tls(*address_.public_tls_context, address_.host, handler);
    } else {
      write_request();
    }
  }

  void write_request() {
    if (!callback_) return;
    const security::Identity* server = stream_->find_peer_identity();
    if (server != nullptr) server_identity_ = *server;
    if (server_role_ && (server == nullptr || server->role != *server_role_)) {
      return fail(
          fmt::format("the server has no certificate with role={}", format_role(*server_role_)));
    }
    if (server != nullptr && revoked_ids_.contains(server->id)) {
      return fail(fmt::format("the server's id={} is revoked", server->id));
    }
    parser_ = std::make_unique<http::response_parser<http::string_body>>();
    parser_->body_limit(on_body_ ? std::numeric_limits<std::uint64_t>::max() : kMaxResponseBytes);
    parser_->skip(request_.method() == http::verb::head);
    buffer_.reserve(kReadBufferBytes);
    http::async_write(
        *stream_, request_, [self = shared_from_this()](ErrorCode error, std::size_t) {
          if (error) return self->handle_completion(error);
          if (self->on_body_) return self->read_body_part();
          http::async_read(
              *self->stream_, self->buffer_, *self->parser_,
              [self](ErrorCode read_error, std::size_t) { self->handle_completion(read_error); });
        });
  }

  // NOLINTNEXTLINE(misc-no-recursion): the handler runs after this call has returned.
  void read_body_part() {
    // NOLINTNEXTLINE(misc-no-recursion)
    const auto handler = [self = shared_from_this()](ErrorCode error, std::size_t) {
      if (!self->callback_ || self->pool_->closed) return;
      if (error) return self->handle_completion(error);
      if (std::string& body = self->parser_->get().body(); !body.empty()) {
        self->timer_.cancel();
        self->on_body_(std::exchange(body, {}));
      }
      if (self->parser_->is_done()) return self->handle_completion({});
      if (self->callback_) self->read_body_part();
    };
    http::async_read_some(*stream_, buffer_, *parser_, handler);
  }

  void handle_completion(ErrorCode error) {
    if (!callback_) return;
    if (error) {
      if (std::exchange(reused_, false) && !parser_->got_some()) return resolve_host();
      return fail(stream_->describe_error(error));
    }
    auto& idle = pool_->idle_connections[get_pool_key()];
    if (parser_->keep_alive() && idle.size() < kMaxIdleConnectionsPerAddress) {
      idle.push_back(std::move(stream_));
    }
    finish({.status = static_cast<int>(parser_->get().result_int()),
            .body = std::move(parser_->get().body())});
  }

  void close_connection() {
    ErrorCode ignored;
    if (stream_) stream_->get_socket().close(ignored);
    resolver_.cancel();
  }

  void fail(const std::string& reason) {
    if (!callback_) return;
    // The pooled connections to this address are probably unusable too.
    pool_->idle_connections.erase(get_pool_key());
    close_connection();
    finish({.error = fmt::format("{}: {}", authority_, reason)});
  }

  void finish(ClientResponse response) {
    timer_.cancel();
    response.address = address_;
    if (server_identity_) {
      response.server_role = server_identity_->role;
      response.server_id = server_identity_->id;
    }
    const Callback callback = std::exchange(callback_, nullptr);
    if (!pool_->closed) callback(std::move(response));
  }

  std::shared_ptr<Pool> pool_;
  HttpAddress address_;
  std::string authority_;
  Callback callback_;    // Empty once the exchange has finished.
  BodyHandler on_body_;  // Set for a stream.
  std::optional<security::Role> server_role_;
  std::set<std::string> revoked_ids_;
  std::optional<security::Identity> server_identity_;
  std::unique_ptr<HttpStream> stream_;
  tcp::resolver resolver_;
  asio::steady_timer timer_;
  std::vector<tcp::endpoint> endpoints_;
  bool reused_ = false;
  http::request<http::string_body> request_;
  boost::beast::flat_buffer buffer_;
  std::unique_ptr<http::response_parser<http::string_body>> parser_;
};

HttpClient::HttpClient(asio::io_context& io_context, const std::string& source_host)
    : pool_(std::make_shared<Pool>()) {
  pool_->io_context = &io_context;
  if (source_host.empty()) return;
  ErrorCode error;
  const asio::ip::address address = asio::ip::make_address(source_host, error);
  if (error) throw Error("bad_address", "source_host=\"{}\", expected an IP address", source_host);
  if (!address.is_unspecified()) pool_->source_address = address;
}

HttpClient::~HttpClient() {
  pool_->closed = true;
  pool_->idle_connections.clear();
}

void HttpClient::send_request(const HttpAddress& address, const ClientRequest& request,
                              Callback callback) {
  std::make_shared<Exchange>(pool_, address, std::move(callback))->start(request);
}

HttpClient::Stream HttpClient::open_stream(const HttpAddress& address, const ClientRequest& request,
                                           BodyHandler on_body, Callback callback) {
  const auto exchange =
      std::make_shared<Exchange>(pool_, address, std::move(callback), std::move(on_body));
  exchange->start(request);
  return {exchange.get(), [exchange](void*) { exchange->cancel(); }};
}

ClientResponse send_request(const HttpAddress& address, const ClientRequest& request) {
  return send_hedged_request({address}, request);
}

bool is_definitive(const ClientResponse& response) {
  return response.status >= 200 && response.status < 500;
}

ClientResponse send_hedged_request(const std::vector<HttpAddress>& addresses,
                                   const ClientRequest& request, Duration hedge_delay,
                                   const std::function<bool(const ClientResponse&)>& is_accepted) {
  asio::io_context io_context;
  HttpClient client(io_context);
  asio::steady_timer hedge_timer(io_context);
  ClientResponse result{.error = "no address to send the request to"};
  std::size_t next_index = 0;

  std::function<void()> start_next_attempt = [&] {
    if (next_index == addresses.size()) return;
    client.send_request(addresses[next_index++], request, [&](ClientResponse response) {
      const bool accepted = is_accepted(response);
      if (accepted || result.status == 0) result = std::move(response);
      if (accepted) return io_context.stop();
      start_next_attempt();
    });
    hedge_timer.expires_after(hedge_delay);  // Cancels the previous wait.
    if (next_index == addresses.size()) return;
    hedge_timer.async_wait([&](ErrorCode error) {
      if (!error) start_next_attempt();
    });
  };
  start_next_attempt();
  io_context.run();
  return result;
}

}  // namespace vmesh::net
