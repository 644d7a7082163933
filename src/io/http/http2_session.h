#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <string>
#include <string_view>

#include "http/exchange.h"
#include "http/tls_session.h"

struct nghttp2_session;

namespace vmesh::http {

// SETTINGS_MAX_CONCURRENT_STREAMS. A stream that is reset while the core has its request no longer
// counts, but a connection may have only as many of those again.
inline constexpr std::size_t kMaxStreamCount = 100;

// The server side of HTTP/2 on an established TlsSession. nghttp2 does the framing, and an Exchange
// serves each stream. It produces frames only when the socket is writable, and otherwise reads
// none, so its queues are bounded. docs/limits.md has its limits. Not thread-safe.
class Http2Session {
 public:
  enum class Result : std::uint8_t {
    kOpen,
    kBatched,  // Its output is in send_batch. Do not call process_io before that has been sent.
    kEnded,    // Close the connection in order.
    kStalled,  // The client has stopped reading. Close the connection at once.
  };

  // `context` and `tls` outlive the session. Unless `refusal` is null, it answers the first request
  // and ends the session.
  Http2Session(ConnectionContext& context, WaiterId connection_id, TlsSession& tls,
               ResponsePointer refusal);
  ~Http2Session();
  Http2Session(const Http2Session&) = delete;
  Http2Session& operator=(const Http2Session&) = delete;

  // As in Connection.
  [[nodiscard]] bool set_response(WaiterId id, ResponsePointer response);
  [[nodiscard]] bool send_progress(WaiterId id);
  void grant_bytes(WaiterId id, std::size_t size);

  // Does a bounded amount of work, and handles timeouts. Requires capacity in send_batch.
  [[nodiscard]] Result process_io();
  // True if process_io should be called again without an event.
  [[nodiscard]] bool has_work() const;
  // When process_io should be called at the latest.
  [[nodiscard]] MonotonicTime get_deadline() const;
  [[nodiscard]] const ViewerState& get_viewer() const { return viewer_; }

 private:
  struct Stream {
    enum class Phase : std::uint8_t {
      kReceiving,
      kReceived,   // The request is complete, and waits for its turn.
      kServing,    // The exchange has it.
      kAbandoned,  // Closed, but still a waiter of the coalescer.
      kClosed,
    };

    std::int32_t id = 0;
    Exchange exchange;
    // Of the request while it is incomplete, and of the body while its window is empty.
    MonotonicTime deadline;
    Phase phase = Phase::kReceiving;
    std::string target;
    RequestOptions options;
    ResponsePointer error;          // Answers a request that cannot be served.
    std::size_t header_size = 0;    // As SETTINGS_MAX_HEADER_LIST_SIZE counts it.
    std::size_t retained_size = 0;  // Of the fields that stay in memory until it closes.
    std::string unsent_header;      // Of the response. It is sent with the start of the body.
    std::size_t write_size = 0;     // The bytes of the body that the current write may still take.
  };
  struct Callbacks;
  struct SessionDeleter {
    void operator()(nghttp2_session* session) const;
  };

  [[nodiscard]] Stream* find_stream(WaiterId id);
  [[nodiscard]] bool is_writable() const;
  [[nodiscard]] bool has_ended() const;
  [[nodiscard]] bool has_waiting_request() const;
  [[nodiscard]] bool has_unsent_body() const;

  void read_frames();
  void open_stream(std::int32_t stream_id);
  static void receive_field(Stream& stream, std::string_view name, std::string_view value);
  void finish_header(Stream& stream);

  void serve_streams();
  void start_request(Stream& stream);
  void handle_response(Stream& stream);
  [[nodiscard]] bool may_hold_body(const Stream& stream) const;

  // Sends one batch of records. Returns whether another call may send more, or suspend a body.
  [[nodiscard]] bool write_frames();
  // Returns how many bytes of its body the pacing and the windows allow.
  [[nodiscard]] std::size_t prepare_write(Stream& stream);
  void submit_response(Stream& stream);
  // Returns the bytes of the body that the client's windows allow, or 0 if the socket is full.
  [[nodiscard]] std::size_t get_window_size(const Stream& stream) const;
  [[nodiscard]] std::size_t select_frame_size() const;
  void write_data(Stream& stream, std::string_view frame_header, std::size_t size);

  // Returns false if the client has stopped reading.
  [[nodiscard]] bool update_deadlines();
  void reset_stream(Stream& stream, std::uint32_t error_code);
  void close_stream(Stream& stream);
  void remove_closed_streams();
  // Sends GOAWAY. The streams that are being served complete, and the client repeats the others.
  void start_closing();

  ConnectionContext& context_;
  const WaiterId connection_id_;
  TlsSession& tls_;
  const ResponsePointer refusal_;
  std::unique_ptr<nghttp2_session, SessionDeleter> session_;
  std::list<Stream> streams_;  // Oldest first.
  ViewerState viewer_{.secure = true};
  ViewerAccess spare_access_;  // Of the last closed stream, for the next.
  const MonotonicTime start_time_;
  MonotonicTime idle_deadline_;                          // Applies without open streams.
  MonotonicTime stall_deadline_ = MonotonicTime::max();  // Set while no body can be sent.
  MonotonicTime next_ping_time_ = kDistantPast;
  double frame_balance_ = 0;             // What responses have earned, less the frames received.
  std::size_t written_size_ = 0;         // Of the current write.
  bool has_written_paced_body_ = false;  // Likewise.
  bool is_input_exhausted_ = false;      // The last process_io has read all complete records.
  bool has_pending_write_ = false;
  bool is_batched_ = false;
  bool is_closing_ = false;
  bool has_failed_ = false;  // nghttp2 has reported a fatal error.
};

}  // namespace vmesh::http
