#pragma once

#include <http_parser.h>
#include <xxhash.h>

#include <functional>
#include <memory>
#include <string>

#include "connection.h"
#include "url.h"

namespace vmesh::bench {

// Values of HttpResponse.status for requests that got no complete response.
inline constexpr int kStatusClosed = 0;
inline constexpr int kStatusTimeout = -1;
inline constexpr int kStatusMalformed = -2;  // Includes an unframed body and a redirect loop.

struct HttpRequest {
  Url url;
  bool keeps_body = true;     // If false, a 200 body is only hashed.
  Seconds timeout = kNever;   // Longest time without progress.
  Seconds blocking_wait = 0;  // Added to the timeout until the response starts.
};

struct HttpResponse {
  int status = kStatusClosed;
  bool is_closed_in_handshake = false;  // The server closed before it sent any TLS message.
  Url url;                              // After redirects.
  std::string body;
  std::uint64_t body_hash = 0;  // XXH3.
  std::uint64_t body_size = 0;
  Seconds retry_after = -1;  // Negative without a Retry-After header.
  Seconds start_time = 0;
  Seconds connect_duration = 0;  // From start_time to the end of the last TCP handshake.
};

// Runs one GET at a time on one persistent connection, and follows redirects.
class HttpClient : private Connection::Listener {
 public:
  // May start the next request.
  using Handler = std::function<void(HttpResponse&)>;

  HttpClient(EventLoop& loop, const std::string& source_address,
             double receive_bytes_per_second = 0);

  // Replaces any running request. Calls `handler` once, later, unless cancelled.
  void fetch(HttpRequest request, Handler handler);
  // Cancels any running request and closes the connection.
  void cancel();

  [[nodiscard]] Connection& get_connection() { return connection_; }
  [[nodiscard]] Seconds get_progress_time() const { return progress_time_; }

 private:
  static const http_parser_settings& get_parser_settings();
  void send_request();
  void handle_data(std::string_view data) override;
  void handle_close() override;
  void handle_timeout();
  void handle_header();
  void handle_body(std::string_view data);
  void handle_message();
  void finish(int status);

  EventLoop& loop_;
  Connection connection_;
  Endpoint connected_endpoint_;
  Timer timeout_timer_;
  http_parser parser_{};
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash_state_;
  HttpRequest request_;
  Handler handler_;
  HttpResponse response_;
  std::string header_name_;
  std::string header_value_;
  std::string location_;
  Seconds progress_time_ = 0;
  int redirect_count_ = 0;
  bool is_connection_reused_ = false;
  bool has_response_started_ = false;
  bool is_message_complete_ = false;
};

}  // namespace vmesh::bench
