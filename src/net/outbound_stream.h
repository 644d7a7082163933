#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <memory>
#include <string>

#include "net/peer_transport.h"
#include "net/tcp_dialer.h"

namespace vmesh::net {

// What the outbound streams of one transport share. Outlives them.
struct StreamEnvironment {
  boost::asio::io_context& io_context;
  boost::asio::ip::address local_address;
  PeerStatistics& statistics;
  std::function<void(Event)> report_event;
};

// One lane to one peer: a bounded queue of frames, and the TCP connection that carries them in one
// direction. Connects while frames wait. Must be owned by a shared_ptr. Not thread-safe.
class OutboundStream : public std::enable_shared_from_this<OutboundStream> {
 public:
  // A frame of any size is accepted while fewer bytes than this are queued.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20;
  // Without a connection, a frame is dropped after this long. Its sender has retransmitted by then.
  static constexpr Duration kMaxFrameAge = 1s;

  // `description` names the peer and the lane in events.
  OutboundStream(const StreamEnvironment& environment, const boost::asio::ip::tcp::endpoint& peer,
                 std::string handshake_frame, std::string description);
  ~OutboundStream();
  OutboundStream(const OutboundStream&) = delete;
  OutboundStream& operator=(const OutboundStream&) = delete;

  // Frames queued by one handler of the event loop share a write.
  void send_frame(std::string frame, MonotonicTime now);

  // Call when traffic arrives from the peer. The path probably works then, so a connection or a
  // connection attempt that waits for TCP's backoff is replaced.
  void handle_peer_activity(MonotonicTime now);

  [[nodiscard]] bool is_idle(MonotonicTime now, Duration idle_timeout) const {
    return queue_.empty() && now - last_send_time_ > idle_timeout;
  }

 private:
  struct Frame {
    std::string bytes;
    MonotonicTime queue_time;
  };

  void continue_dialing(MonotonicTime now);
  void adopt_socket(TcpDialer::Socket socket);
  void close_socket(Severity severity, std::string_view event_name, std::string_view cause);
  void write_frames();
  void consume_bytes(std::size_t size);
  void pop_frame();
  void drop_stale_frames(MonotonicTime now);
  void report_event(Severity severity, std::string_view name, std::string_view cause) const;
  // Returns a handler that calls `action`, unless the current socket is closed first.
  template <typename Action>
  auto bind_to_socket(Action action);

  const StreamEnvironment& environment_;
  const std::string handshake_frame_;
  const std::string description_;
  TcpDialer dialer_;
  boost::asio::steady_timer dial_timer_;
  bool dial_timer_armed_ = false;

  TcpDialer::Socket socket_;  // Null without a connection.
  std::string_view unsent_handshake_;
  bool write_scheduled_ = false;
  bool may_be_stalled_ = false;  // Data was written since the kernel last had none outstanding.
  Duration round_trip_time_{};

  std::deque<Frame> queue_;
  std::size_t queued_bytes_ = 0;
  std::size_t front_offset_ = 0;  // Bytes of queue_.front() written to socket_.
  MonotonicTime last_send_time_ = kDistantPast;
  Throttle stall_check_throttle_;
  Throttle drop_event_throttle_;
};

}  // namespace vmesh::net
