#include "http_client.h"

#include <fmt/core.h>
#include <strings.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace vmesh::bench {
namespace {

constexpr int kMaxRedirectCount = 5;
constexpr std::size_t kMaxKeptBodySize = 256 << 20;

HttpClient& get_client(http_parser* parser) { return *static_cast<HttpClient*>(parser->data); }

}  // namespace

HttpClient::HttpClient(EventLoop& loop, const std::string& source_address,
                       double receive_bytes_per_second)
    : loop_(loop),
      connection_(loop, *this, source_address, receive_bytes_per_second),
      timeout_timer_(loop, [this] { handle_timeout(); }),
      hash_state_(XXH3_createState(), &XXH3_freeState) {}

const http_parser_settings& HttpClient::get_parser_settings() {
  static const http_parser_settings settings{
      .on_header_field =
          [](http_parser* parser, const char* data, std::size_t size) {
            if (!get_client(parser).header_value_.empty()) get_client(parser).handle_header();
            get_client(parser).header_name_.append(data, size);
            return 0;
          },
      .on_header_value =
          [](http_parser* parser, const char* data, std::size_t size) {
            get_client(parser).header_value_.append(data, size);
            return 0;
          },
      .on_headers_complete =
          [](http_parser* parser) {
            get_client(parser).handle_header();
            // Without framing, a truncated body would look complete.
            return (parser->flags & (F_CHUNKED | F_CONTENTLENGTH)) != 0 ? 0 : -1;
          },
      .on_body =
          [](http_parser* parser, const char* data, std::size_t size) {
            get_client(parser).handle_body({data, size});
            return get_client(parser).response_.body.size() > kMaxKeptBodySize ? -1 : 0;
          },
      .on_message_complete =
          [](http_parser* parser) {
            get_client(parser).is_message_complete_ = true;
            return 0;
          }};
  return settings;
}

void HttpClient::fetch(HttpRequest request, Handler handler) {
  if (handler_) connection_.close();
  request_ = std::move(request);
  handler_ = std::move(handler);
  response_ = {.start_time = loop_.get_time()};
  redirect_count_ = 0;
  send_request();
}

void HttpClient::cancel() {
  handler_ = nullptr;
  timeout_timer_.cancel();
  connection_.close();
}

void HttpClient::send_request() {
  const Url& url = request_.url;
  is_connection_reused_ = connection_.is_open() && connected_endpoint_ == url.endpoint;
  if (!is_connection_reused_) {
    connection_.open(url.endpoint);
    connected_endpoint_ = url.endpoint;
  }
  http_parser_init(&parser_, HTTP_RESPONSE);
  parser_.data = this;
  XXH3_64bits_reset(hash_state_.get());
  response_ = {.start_time = response_.start_time};
  header_name_.clear();
  header_value_.clear();
  location_.clear();
  has_response_started_ = is_message_complete_ = false;
  progress_time_ = loop_.get_time();
  timeout_timer_.schedule_at(progress_time_ + request_.timeout);
  connection_.send(fmt::format("GET {}{}{} HTTP/1.1\r\nHost: {}:{}\r\n\r\n", url.path,
                               url.query.empty() ? "" : "?", url.query, url.endpoint.host,
                               url.endpoint.port));
}

void HttpClient::handle_data(std::string_view data) {
  if (!handler_) return connection_.close();
  has_response_started_ = true;
  progress_time_ = loop_.get_time();
  http_parser_execute(&parser_, &get_parser_settings(), data.data(), data.size());
  if (HTTP_PARSER_ERRNO(&parser_) != HPE_OK) return finish(kStatusMalformed);
  if (is_message_complete_) handle_message();
}

void HttpClient::handle_close() {
  if (!handler_) return;
  // The server may close an idle connection just as a request is sent.
  if (is_connection_reused_ && !has_response_started_) return send_request();
  response_.is_closed_in_handshake = connected_endpoint_.uses_tls && !connection_.has_received();
  finish(kStatusClosed);
}

void HttpClient::handle_timeout() {
  // A request that is still unsent has no connection, so the server is not holding it.
  const bool is_held = !has_response_started_ && connection_.get_unsent_size() == 0;
  const Seconds deadline =
      progress_time_ + request_.timeout + (is_held ? request_.blocking_wait : 0);
  if (loop_.get_time() < deadline) return timeout_timer_.schedule_at(deadline);
  finish(kStatusTimeout);
}

void HttpClient::handle_header() {
  if (strcasecmp(header_name_.c_str(), "location") == 0) location_ = header_value_;
  if (strcasecmp(header_name_.c_str(), "retry-after") == 0) {
    response_.retry_after = std::strtod(header_value_.c_str(), nullptr);
  }
  header_name_.clear();
  header_value_.clear();
}

void HttpClient::handle_body(std::string_view data) {
  XXH3_64bits_update(hash_state_.get(), data.data(), data.size());
  response_.body_size += data.size();
  if (request_.keeps_body || parser_.status_code != 200) response_.body.append(data);
}

void HttpClient::handle_message() {
  if (http_should_keep_alive(&parser_) == 0) connection_.close();
  const int status = static_cast<int>(parser_.status_code);
  if (status / 100 != 3 || location_.empty()) return finish(status);
  if (++redirect_count_ > kMaxRedirectCount) return finish(kStatusMalformed);
  request_.url = request_.url.resolve_reference(location_);
  send_request();
}

void HttpClient::finish(int status) {
  if (status <= kStatusClosed) connection_.close();
  timeout_timer_.cancel();
  HttpResponse response = std::move(response_);
  response.status = status;
  response.connect_duration =
      std::clamp(connection_.get_established_time(), response.start_time, loop_.get_time()) -
      response.start_time;
  response.url = std::move(request_.url);
  response.body_hash = XXH3_64bits_digest(hash_state_.get());
  std::exchange(handler_, nullptr)(response);
}

}  // namespace vmesh::bench
