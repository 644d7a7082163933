#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <memory>
#include <string>

#include "net/peer_datagram.h"
#include "net/peer_transport.h"
#include "net/tcp_dialer.h"
#include "net/tls_handshake.h"
#include "security/mutual_tls_session.h"

namespace vmesh::net {

// What the outbound streams of one transport share. Outlives them.
struct StreamEnvironment {
  boost::asio::io_context& io_context;
  boost::asio::ip::address local_address;
  PeerStatistics& statistics;
  std::function<void(Event)> report_event;
  security::MutualTlsPointer credentials;
  std::function<void(const NodeId&)> report_handshake;
  std::string plaintext;  // Scratch space of one write, like `records`.
  std::string records;
};

// One lane to one peer: a bounded queue of frames, and the TLS connection that carries them in one
// direction. Connects while frames wait or datagrams flow. Must be owned by a shared_ptr. Not
// thread-safe.
class OutboundStream : public std::enable_shared_from_this<OutboundStream> {
 public:
  // A frame of any size is accepted while fewer bytes than this are queued.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;
  // Without a connection, a frame is dropped after this long. Its sender has retransmitted by then.
  static constexpr Duration kMaxFrameAge = 1s;

  // The peer's certificate must have handshake.destination_id.
  OutboundStream(StreamEnvironment& environment, const boost::asio::ip::tcp::endpoint& peer,
                 pb::PeerHandshake handshake);
  ~OutboundStream();
  OutboundStream(const OutboundStream&) = delete;
  OutboundStream& operator=(const OutboundStream&) = delete;

  // Frames queued by one handler of the event loop share a write.
  void send_frame(std::string frame, MonotonicTime now);

  // The stream carries leases or logs, so its handshakes precede those of other streams.
  void mark_urgent();

  // Connects even if no frame waits, so that the first frame of a failover needs no handshake.
  void keep_connected(MonotonicTime now);

  // Returns null until the peer has first acknowledged the key, and always on the bulk lane.
  [[nodiscard]] DatagramSealer* find_datagram_sealer() {
    return is_key_acknowledged_ ? sealer_.get() : nullptr;
  }
  // The peer has restarted, possibly without closing the connection. Announces the key again.
  void handle_unknown_key(std::uint64_t key_id, MonotonicTime now);

  // Call when traffic arrives from the peer. The path probably works then, so a connection or a
  // connection attempt that waits for TCP's backoff is replaced.
  void handle_peer_activity(MonotonicTime now);

  [[nodiscard]] bool is_idle(MonotonicTime now, Duration idle_timeout) const {
    return queue_.empty() && now - last_use_time_ > idle_timeout;
  }

 private:
  struct Frame {
    std::string bytes;
    MonotonicTime queue_time;
  };

  [[nodiscard]] bool needs_connection(MonotonicTime now) const;
  [[nodiscard]] bool is_stalled(MonotonicTime now);
  void start_attempt(MonotonicTime now, Duration min_interval);
  void continue_dialing(MonotonicTime now);
  void adopt_socket(TcpDialer::Socket socket);
  void adopt_session(std::unique_ptr<security::MutualTlsSession> session, const std::string& error);
  void read_input();
  [[nodiscard]] bool is_refused() const;
  void back_off(MonotonicTime now);
  void handle_disconnect(std::string_view cause);
  void close_socket(Severity severity, std::string_view event_name, std::string_view cause);
  void write_frames();
  void take_frames(std::string& plaintext);
  void pop_frame();
  void drop_stale_frames(MonotonicTime now);
  void report_event(Severity severity, std::string_view name, std::string_view cause) const;
  // Returns a handler that calls `action`, unless the current socket is closed first.
  template <typename Action>
  auto bind_to_socket(Action action);

  StreamEnvironment& environment_;
  const pb::PeerHandshake handshake_;
  const std::unique_ptr<DatagramSealer> sealer_;  // Null on the bulk lane.
  bool is_key_acknowledged_ = false;
  TcpDialer dialer_;
  boost::asio::steady_timer dial_timer_;
  bool dial_timer_armed_ = false;
  MonotonicTime next_dial_time_ = kDistantPast;
  int failure_count_ = 0;  // Consecutive connections that the peer did not acknowledge.

  TcpDialer::Socket socket_;                             // Null without a connection.
  std::unique_ptr<security::MutualTlsSession> session_;  // Null until the TLS handshake ends.
  std::shared_ptr<HandshakeState> handshake_state_;      // Not null during the TLS handshake.
  bool is_urgent_ = false;
  bool has_connected_ = false;
  MonotonicTime connect_time_ = kDistantPast;
  bool is_acknowledged_ = false;
  std::string unsent_records_;
  bool write_scheduled_ = false;
  bool may_be_stalled_ = false;  // Data was written since the kernel last had none outstanding.
  Duration round_trip_time_{};

  std::deque<Frame> queue_;
  std::size_t queued_bytes_ = 0;
  std::size_t front_offset_ = 0;  // Bytes of queue_.front() encrypted by session_.
  MonotonicTime last_use_time_ = kDistantPast;
  Throttle stall_check_throttle_;
  Throttle failure_event_throttle_;
  Throttle drop_event_throttle_;
};

}  // namespace vmesh::net
