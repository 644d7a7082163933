#include "net/outbound_stream.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <vector>

#include "net/tcp_state.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kDialInterval = 250ms;
constexpr Duration kActiveDialInterval = 30ms;  // While traffic arrives from the peer.
constexpr Duration kStallCheckInterval = 5ms;
constexpr Duration kDropEventInterval = 10s;
constexpr std::size_t kMaxWriteBufferCount = 64;
// Bounds the time that one write occupies the core thread.
constexpr std::size_t kMaxWriteSize = std::size_t{1} << 20;

}  // namespace

OutboundStream::OutboundStream(const StreamEnvironment& environment, const tcp::endpoint& peer,
                               std::string handshake_frame, std::string description)
    : environment_(environment),
      handshake_frame_(std::move(handshake_frame)),
      description_(std::move(description)),
      dialer_(environment.io_context, environment.local_address, peer,
              [this](TcpDialer::Socket socket) { adopt_socket(std::move(socket)); }),
      dial_timer_(environment.io_context) {}

OutboundStream::~OutboundStream() {
  environment_.statistics.queued_bytes -= queued_bytes_;
  if (socket_) --environment_.statistics.connection_count;
}

template <typename Action>
auto OutboundStream::bind_to_socket(Action action) {
  // Only this object owns socket_, so a live socket implies a live stream.
  return [weak_socket = std::weak_ptr(socket_), action](auto... /*error*/) {
    if (!weak_socket.expired()) action();
  };
}

void OutboundStream::send_frame(std::string frame, MonotonicTime now) {
  last_send_time_ = now;
  if (queued_bytes_ >= kMaxQueuedBytes) {
    ++environment_.statistics.dropped_message_count;
    if (drop_event_throttle_.try_acquire(now, kDropEventInterval)) {
      report_event(Severity::kWarning, "peer_queue_full",
                   fmt::format("queued_bytes={}", queued_bytes_));
    }
    return;
  }
  queued_bytes_ += frame.size();
  environment_.statistics.queued_bytes += frame.size();
  queue_.push_back({std::move(frame), now});
  if (!socket_) {
    continue_dialing(now);
  } else if (!std::exchange(write_scheduled_, true)) {
    asio::post(environment_.io_context, bind_to_socket([this] { write_frames(); }));
  }
}

void OutboundStream::handle_peer_activity(MonotonicTime now) {
  if (socket_) {
    if (!may_be_stalled_ || !stall_check_throttle_.try_acquire(now, kStallCheckInterval)) return;
    const TcpState state = get_tcp_state(socket_->native_handle());
    may_be_stalled_ = state.has_unacknowledged_data;
    round_trip_time_ = state.round_trip_time;
    if (!state.is_stalled) return;
    ++environment_.statistics.redial_count;
    close_socket(Severity::kInfo, "peer_redial", "retransmissions are backing off");
  } else if (queue_.empty()) {
    return;
  }
  dialer_.start_attempt(now, std::max(kActiveDialInterval, round_trip_time_));
  continue_dialing(now);
}

void OutboundStream::continue_dialing(MonotonicTime now) {
  drop_stale_frames(now);
  dialer_.cancel_expired_attempts(now);
  if (!queue_.empty()) dialer_.start_attempt(now, kDialInterval);
  if (dial_timer_armed_ || (queue_.empty() && !dialer_.has_attempts())) return;
  dial_timer_armed_ = true;
  dial_timer_.expires_after(kDialInterval);
  dial_timer_.async_wait([weak_self = weak_from_this()](boost::system::error_code) {
    const auto self = weak_self.lock();
    if (!self) return;
    self->dial_timer_armed_ = false;
    if (!self->socket_) self->continue_dialing(MonotonicClock::now());
  });
}

void OutboundStream::adopt_socket(TcpDialer::Socket socket) {
  drop_stale_frames(MonotonicClock::now());
  socket_ = std::move(socket);
  ++environment_.statistics.connection_count;
  unsent_handshake_ = handshake_frame_;
  // The peer never writes, so the socket is readable only once the connection has ended.
  socket_->async_wait(tcp::socket::wait_read, bind_to_socket([this] {
                        close_socket(Severity::kDebug, "peer_disconnected", "the connection ended");
                        continue_dialing(MonotonicClock::now());
                      }));
  write_frames();
}

void OutboundStream::close_socket(Severity severity, std::string_view event_name,
                                  std::string_view cause) {
  report_event(severity, event_name, cause);
  // A reset discards the kernel's queue, whose data would otherwise arrive late.
  boost::system::error_code ignored_error;
  socket_->set_option(tcp::socket::linger(true, 0), ignored_error);
  socket_.reset();
  --environment_.statistics.connection_count;
  write_scheduled_ = false;
  may_be_stalled_ = false;
  front_offset_ = 0;  // The peer discards a partial frame, so it is sent again whole.
}

void OutboundStream::write_frames() {
  std::vector<asio::const_buffer> buffers{asio::buffer(unsent_handshake_)};
  std::size_t size = 0;
  for (const Frame& frame : queue_) {
    if (buffers.size() == kMaxWriteBufferCount || size == kMaxWriteSize) break;
    const std::size_t offset = buffers.size() == 1 ? front_offset_ : 0;
    buffers.push_back(asio::buffer(asio::buffer(frame.bytes) + offset, kMaxWriteSize - size));
    size += buffers.back().size();
  }
  boost::system::error_code error;
  const std::size_t written_size = socket_->write_some(buffers, error);
  if (error && error != asio::error::would_block) {
    close_socket(Severity::kDebug, "peer_disconnected", error.message());
    continue_dialing(MonotonicClock::now());
    return;
  }
  may_be_stalled_ = true;
  consume_bytes(written_size);
  write_scheduled_ = !queue_.empty() || !unsent_handshake_.empty();
  if (write_scheduled_) {
    socket_->async_wait(tcp::socket::wait_write, bind_to_socket([this] { write_frames(); }));
  }
}

void OutboundStream::consume_bytes(std::size_t size) {
  environment_.statistics.sent_bytes += size;
  const std::size_t handshake_size = std::min(size, unsent_handshake_.size());
  unsent_handshake_.remove_prefix(handshake_size);
  front_offset_ += size - handshake_size;
  while (!queue_.empty() && front_offset_ >= queue_.front().bytes.size()) {
    front_offset_ -= queue_.front().bytes.size();
    pop_frame();
  }
}

void OutboundStream::pop_frame() {
  queued_bytes_ -= queue_.front().bytes.size();
  environment_.statistics.queued_bytes -= queue_.front().bytes.size();
  queue_.pop_front();
}

void OutboundStream::drop_stale_frames(MonotonicTime now) {
  while (!queue_.empty() && now - queue_.front().queue_time > kMaxFrameAge) {
    pop_frame();
    ++environment_.statistics.dropped_message_count;
    if (drop_event_throttle_.try_acquire(now, kDropEventInterval)) {
      report_event(Severity::kWarning, "peer_unreachable", dialer_.get_last_error().message());
    }
  }
}

void OutboundStream::report_event(Severity severity, std::string_view name,
                                  std::string_view cause) const {
  environment_.report_event(
      {.severity = severity, .name = name, .detail = fmt::format("{}: {}", description_, cause)});
}

}  // namespace vmesh::net
