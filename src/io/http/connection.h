#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "http/client_socket.h"
#include "http/connection_context.h"
#include "http/exchange.h"
#include "http/http2_session.h"
#include "http/tls_session.h"

namespace vmesh::http {

// One viewer connection. In HTTP/1.1, it handles its requests one at a time, in order, and reads no
// further input while a response is pending. If its TLS handshake selects HTTP/2, an Http2Session
// handles them. Movable between calls. Not thread-safe.
class Connection {
 public:
  enum class Progress : std::uint8_t {
    kBlocked,   // Waits for a socket event, a timeout, or a call of another method.
    kRunnable,  // Has more work: call process_io again after other connections have had a turn.
    kFinished,  // Remove the connection from the scheduler, and destroy it.
  };

  // A connection that is `secure` starts with a TLS handshake.
  Connection(ConnectionContext& context, WaiterId id, FileDescriptor descriptor, bool secure);

  [[nodiscard]] WaiterId get_id() const { return exchange_.get_id(); }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  // True once the client has requested a segment.
  [[nodiscard]] bool is_playing() const {
    return (http2_ ? http2_->get_viewer() : viewer_).is_playing;
  }
  [[nodiscard]] bool has_input_ended() const { return socket_.has_input_ended(); }
  [[nodiscard]] bool needs_tick() const { return is_overdue() || exchange_.has_released_body(); }
  // True if process_io may perform a key exchange, which costs as much as 30 requests.
  [[nodiscard]] bool needs_key_exchange() const;

  void handle_events(std::uint32_t epoll_events) { socket_.handle_events(epoll_events); }

  // Makes a new connection send `response` and close.
  void refuse_requests(ResponsePointer response);

  // In the next three, `id` is that of the connection or of one of its streams. They ignore others.
  // Answers a request. Returns whether process_io has work.
  [[nodiscard]] bool set_response(WaiterId id, ResponsePointer response);
  // Sends the next of delivery::kProgressBytes, or a PING, if the response is still late. Returns
  // whether process_io has work.
  [[nodiscard]] bool send_progress(WaiterId id);
  // Lets the next process_io send `size` bytes of a body that waits in the scheduler.
  void grant_bytes(WaiterId id, std::size_t size);

  // Takes the result of the entry that process_io has added to send_batch. Returns whether
  // process_io has more work.
  [[nodiscard]] bool finish_batched_write(const SendBatch::Entry& entry);

  // Does a bounded amount of work, and handles a timeout. Requires capacity in send_batch.
  [[nodiscard]] Progress process_io();

 private:
  enum class State : std::uint8_t {
    kOpen,
    kBatched,   // All output is in send_batch.
    kDraining,  // Discards input, because closing with unread input would reset the connection.
  };

  [[nodiscard]] bool is_overdue() const { return context_.now >= deadline_; }
  [[nodiscard]] bool awaits_hello() const;
  [[nodiscard]] bool is_sending() const;
  [[nodiscard]] Progress process_http2();
  // These return false if the connection is blocked.
  bool run_step();
  bool establish_tls();
  bool read_request();
  bool handle_input(std::string_view& input);
  bool handle_response();
  bool start_response();
  bool write_response(std::string_view header);
  bool start_batched_write(std::string_view response);

  [[nodiscard]] std::size_t write_bytes(std::string_view header, std::string_view body);
  void finish_response();
  void start_draining();

  ConnectionContext& context_;
  ClientSocket socket_;
  std::unique_ptr<TlsSession> tls_;  // Null for plain HTTP, before any input, and while draining.
  std::unique_ptr<Http2Session> http2_;  // Uses tls_.
  MonotonicTime deadline_;
  State state_ = State::kOpen;
  bool needs_tls_session_;
  bool has_used_http2_ = false;

  // Of HTTP/1.1.
  ViewerState viewer_;
  Exchange exchange_;
  std::string input_;  // An incomplete request, or pipelined ones.
  std::string unsent_header_;
  FilePosition body_file_;  // Where the unsent body starts, if sendfile can send it.
};

}  // namespace vmesh::http
