#pragma once

#include <nghttp2/nghttp2.h>
#include <poll.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "support/tls_client.h"

namespace vmesh::test {

inline void offer_protocols(SSL* tls, std::string_view list) {
  SSL_set_alpn_protos(tls, reinterpret_cast<const unsigned char*>(list.data()), list.size());
}

// A blocking HTTP/2 client. It reads only within its methods.
class Http2Client {
 public:
  using Fields = std::map<std::string, std::string>;
  struct Response {
    int status = 0;
    Fields fields;
    std::string body;
    std::optional<std::uint32_t> close_code;  // Set once the stream is closed.
  };
  struct Options {
    std::int32_t stream_window_size = 1 << 30;
    std::int32_t connection_window_size = 1 << 30;
    int max_tls_version = TLS1_3_VERSION;
  };

  Http2Client(std::uint16_t port, const std::filesystem::path& authority_file, Options options)
      : tls_(port, authority_file, nullptr, [&](SSL* tls) {
          offer_protocols(tls, "\x08http/1.1\x02h2");
          SSL_set_max_proto_version(tls, options.max_tls_version);
          SSL_clear_mode(tls, SSL_MODE_AUTO_RETRY);  // A session ticket then ends an SSL_read.
        }) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, receive_field);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, receive_body);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, receive_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, close_stream);
    nghttp2_session* session = nullptr;
    nghttp2_option* session_options = nullptr;
    nghttp2_option_new(&session_options);
    nghttp2_option_set_peer_max_concurrent_streams(session_options, 1000);  // Until SETTINGS.
    nghttp2_session_client_new2(&session, callbacks, this, session_options);
    nghttp2_option_del(session_options);
    nghttp2_session_callbacks_del(callbacks);
    session_.reset(session);
    set_stream_window(options.stream_window_size);
    nghttp2_session_set_local_window_size(session, 0, 0, options.connection_window_size);
  }

  [[nodiscard]] nghttp2_session* get_session() const { return session_.get(); }
  [[nodiscard]] const Response& get_response(std::int32_t id) { return responses_[id]; }
  [[nodiscard]] int get_ping_count() const { return ping_count_; }

  void set_stream_window(std::uint32_t size) {
    const nghttp2_settings_entry entry{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, size};
    nghttp2_submit_settings(get_session(), 0, &entry, 1);
  }

  // Returns the stream's id. The next send_frames sends the request.
  std::int32_t submit_request(const std::string& target, Fields fields = {},
                              std::uint8_t flags = NGHTTP2_FLAG_END_STREAM) {
    fields.insert(
        {{":method", "GET"}, {":scheme", "https"}, {":authority", "test"}, {":path", target}});
    const auto to_bytes = [](const std::string& text) {
      return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
    };
    std::vector<nghttp2_nv> pairs;
    for (const auto& [name, value] : fields) {
      pairs.push_back({to_bytes(name), to_bytes(value), name.size(), value.size(), 0});
    }
    return nghttp2_submit_headers(get_session(), flags, -1, nullptr, pairs.data(), pairs.size(),
                                  nullptr);
  }

  std::int32_t send_request(const std::string& target, Fields fields = {}) {
    const std::int32_t id = submit_request(target, std::move(fields));
    send_frames();
    return id;
  }

  void reset_stream(std::int32_t id) {
    nghttp2_submit_rst_stream(get_session(), 0, id, NGHTTP2_CANCEL);
    send_frames();
  }

  // Sends what has been submitted, and then `raw_bytes`.
  void send_frames(std::string_view raw_bytes = {}) {
    std::string output;
    const std::uint8_t* data = nullptr;
    while (const ssize_t size =
               std::max<ssize_t>(nghttp2_session_mem_send(get_session(), &data), 0)) {
      output.append(reinterpret_cast<const char*>(data), size);
    }
    output += raw_bytes;
    if (!output.empty()) SSL_write(tls_.get_tls(), output.data(), static_cast<int>(output.size()));
  }

  // Throws if the connection ends first, or after 10 s without input.
  void read_until(const std::function<bool()>& predicate) {
    while (!predicate()) {
      if (!read_frames()) throw Error("closed", "the server has closed the connection");
    }
  }

  const Response& read_header(std::int32_t id) {
    read_until([&] { return responses_[id].status != 0; });
    return responses_[id];
  }

  const Response& read_response(std::int32_t id) {
    read_until([&] { return responses_[id].close_code.has_value(); });
    return responses_[id];
  }

  const Response& fetch_target(const std::string& target, Fields fields = {}) {
    return read_response(send_request(target, std::move(fields)));
  }

  // Returns the error code of the server's GOAWAY, if it has sent one.
  std::optional<std::uint32_t> read_until_closed() {
    while (read_frames()) {
    }
    return goaway_code_;
  }

 private:
  static Http2Client& get_client(void* self) { return *static_cast<Http2Client*>(self); }

  static int receive_field(nghttp2_session*, const nghttp2_frame* frame, const std::uint8_t* name,
                           std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                           std::uint8_t, void* self) {
    Response& response = get_client(self).responses_[frame->hd.stream_id];
    response.fields.emplace(std::string(name, name + name_size),
                            std::string(value, value + value_size));
    response.status = std::stoi(response.fields.at(":status"));
    return 0;
  }

  static int receive_body(nghttp2_session*, std::uint8_t, std::int32_t id, const std::uint8_t* data,
                          std::size_t size, void* self) {
    get_client(self).responses_[id].body.append(reinterpret_cast<const char*>(data), size);
    return 0;
  }

  static int receive_frame(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (frame->hd.type == NGHTTP2_GOAWAY) get_client(self).goaway_code_ = frame->goaway.error_code;
    if (frame->hd.type == NGHTTP2_PING && frame->hd.flags == 0) ++get_client(self).ping_count_;
    return 0;
  }

  static int close_stream(nghttp2_session*, std::int32_t id, std::uint32_t code, void* self) {
    get_client(self).responses_[id].close_code = code;
    return 0;
  }

  // Returns false at the end of the connection.
  bool read_frames() {
    send_frames();
    SSL* tls = tls_.get_tls();
    pollfd request{.fd = SSL_get_fd(tls), .events = POLLIN};
    if (poll(&request, 1, 10'000) == 0) throw Error("timeout", "no input within 10 s");
    std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> buffer{};
    const int size = SSL_read(tls, buffer.data(), buffer.size());
    if (size <= 0) return SSL_get_error(tls, size) == SSL_ERROR_WANT_READ;
    EXPECT_EQ(nghttp2_session_mem_recv(get_session(), buffer.data(), size), size);
    return true;
  }

  TlsClient tls_;
  std::map<std::int32_t, Response> responses_;
  std::optional<std::uint32_t> goaway_code_;
  int ping_count_ = 0;
  std::unique_ptr<nghttp2_session, decltype(&nghttp2_session_del)> session_{nullptr,
                                                                            nghttp2_session_del};
};

}  // namespace vmesh::test
