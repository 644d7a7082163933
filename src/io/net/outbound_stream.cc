#include "net/outbound_stream.h"

#include <fmt/core.h>

#include <array>
#include <boost/asio/post.hpp>

#include "net/peer_authorization.h"
#include "net/peer_framing.h"
#include "net/tcp_state.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using security::MutualTlsSession;

constexpr Duration kDialInterval = 250ms;
constexpr Duration kActiveDialInterval = 30ms;  // While traffic arrives from the peer.
constexpr Duration kStallCheckInterval = 5ms;
constexpr Duration kDropEventInterval = 10s;
constexpr Duration kHandshakeTimeout = 10s;
// Applies while traffic arrives from the peer. A busy peer is more likely than a lost flight, and a
// redial would add to its load. See journal/fleet-scale.md.
constexpr Duration kActiveHandshakeTimeout = 2s;
// A younger connection is not replaced for an unknown key.
constexpr Duration kMinConnectionAge = 500ms;
constexpr int kMaxBackoffExponent = 3;
// Bounds the time that one write occupies the core thread.
constexpr std::size_t kMaxWriteSize = std::size_t{128} << 10;

}  // namespace

OutboundStream::OutboundStream(StreamEnvironment& environment, const tcp::endpoint& peer,
                               pb::PeerHandshake handshake)
    : environment_(environment),
      handshake_(std::move(handshake)),
      sealer_(handshake_.bulk() ? nullptr
                                : std::make_unique<DatagramSealer>(handshake_.source_id(),
                                                                   handshake_.destination_id())),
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
  last_use_time_ = now;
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
  if (!session_) {
    continue_dialing(now);
  } else if (!std::exchange(write_scheduled_, true)) {
    asio::post(environment_.io_context, bind_to_socket([this] { write_frames(); }));
  }
}

void OutboundStream::mark_urgent() {
  is_urgent_ = true;
  if (handshake_state_) handshake_state_->is_urgent = true;
}

void OutboundStream::keep_connected(MonotonicTime now) {
  last_use_time_ = now;
  if (!socket_) continue_dialing(now);
}

void OutboundStream::handle_unknown_key(std::uint64_t key_id, MonotonicTime now) {
  if (!sealer_ || key_id != sealer_->get_key().id()) return;
  if (socket_) {
    if (!is_acknowledged_ || now - connect_time_ < kMinConnectionAge) return;
    close_socket(Severity::kInfo, "peer_redial", "the peer lacks the datagram key");
  }
  handle_peer_activity(now);
}

void OutboundStream::handle_peer_activity(MonotonicTime now) {
  if (socket_) {
    if (!is_stalled(now)) return;
    ++environment_.statistics.redial_count;
    close_socket(Severity::kInfo, "peer_redial", "retransmissions are backing off");
  } else if (!needs_connection(now)) {
    return;
  }
  start_attempt(now, std::max(kActiveDialInterval, round_trip_time_));
  continue_dialing(now);
}

bool OutboundStream::needs_connection(MonotonicTime now) const {
  return !queue_.empty() || now - last_use_time_ < kMaxFrameAge;
}

bool OutboundStream::is_stalled(MonotonicTime now) {
  // In a handshake the retransmissions may be the peer's, which TCP_INFO does not show. The limit
  // doubles, so that a busy peer or a long path still completes one.
  const Duration timeout = kActiveHandshakeTimeout * (1 << failure_count_);
  if (handshake_state_ && handshake_state_->has_timed_out(*socket_, now, timeout)) return true;
  if (!may_be_stalled_ || !stall_check_throttle_.try_acquire(now, kStallCheckInterval))
    return false;
  const TcpState state = get_tcp_state(socket_->native_handle());
  may_be_stalled_ = state.has_unacknowledged_data || !session_;
  round_trip_time_ = state.round_trip_time;
  return state.is_stalled;
}

void OutboundStream::start_attempt(MonotonicTime now, Duration min_interval) {
  if (now >= next_dial_time_) dialer_.start_attempt(now, min_interval);
}

// Runs from the first connection attempt to the end of the TLS handshake.
void OutboundStream::continue_dialing(MonotonicTime now) {
  drop_stale_frames(now);
  dialer_.cancel_expired_attempts(now);
  if (handshake_state_ && handshake_state_->has_timed_out(*socket_, now, kHandshakeTimeout)) {
    back_off(now);
    close_socket(Severity::kDebug, "peer_disconnected", "the TLS handshake timed out");
  }
  if (!socket_ && needs_connection(now)) start_attempt(now, kDialInterval);
  if (dial_timer_armed_ || (!socket_ && !needs_connection(now) && !dialer_.has_attempts())) return;
  dial_timer_armed_ = true;
  dial_timer_.expires_after(kDialInterval);
  dial_timer_.async_wait([weak_self = weak_from_this()](boost::system::error_code) {
    const auto self = weak_self.lock();
    if (!self) return;
    self->dial_timer_armed_ = false;
    if (!self->session_) self->continue_dialing(MonotonicClock::now());
  });
}

void OutboundStream::adopt_socket(TcpDialer::Socket socket) {
  socket_ = std::move(socket);
  connect_time_ = MonotonicClock::now();
  may_be_stalled_ = true;
  ++environment_.statistics.connection_count;
  handshake_state_ = std::make_shared<HandshakeState>(HandshakeState{.is_urgent = is_urgent_});
  start_tls_handshake(socket_, environment_.credentials, MutualTlsSession::Side::kClient,
                      std::bind_front(&OutboundStream::adopt_session, this), handshake_state_);
  // A redial follows an outage, which is no reason to wait longer for the peer.
  if (!std::exchange(has_connected_, true)) {
    environment_.report_handshake(handshake_.destination_id());
  }
}

void OutboundStream::adopt_session(std::unique_ptr<MutualTlsSession> session,
                                   const std::string& error) {
  handshake_state_.reset();
  if (!session) return handle_disconnect(error);
  const security::Identity& identity = session->get_peer_identity();
  if (identity.id != handshake_.destination_id() || !is_peer_role(identity.role)) {
    return handle_disconnect("wrong_identity: the certificate has " + format_identity(identity));
  }
  drop_stale_frames(MonotonicClock::now());
  session_ = std::move(session);
  pb::PeerHandshake handshake = handshake_;
  if (sealer_) *handshake.mutable_datagram_key() = sealer_->get_key();
  session_->encrypt_bytes(encode_frame(handshake), unsent_records_);
  socket_->async_wait(tcp::socket::wait_read, bind_to_socket([this] { read_input(); }));
  write_frames();
}

// The peer writes only the acknowledgement, or an alert.
void OutboundStream::read_input() {
  std::array<char, 256> records{};
  std::array<char, records.size() + MutualTlsSession::kMaxHeldSize> buffer{};
  boost::system::error_code error;
  const std::size_t size = socket_->read_some(asio::buffer(records), error);
  if (error && error != asio::error::would_block) return handle_disconnect("the connection ended");
  if (session_->decrypt_bytes({records.data(), size}, buffer) == kHandshakeAcknowledgement) {
    is_acknowledged_ = is_key_acknowledged_ = true;
    failure_count_ = 0;
  }
  if (!session_->get_error().empty()) return handle_disconnect(session_->get_error());
  socket_->async_wait(tcp::socket::wait_read, bind_to_socket([this] { read_input(); }));
}

// One failure may be a restart. More are probably a refusal, and each costs both sides CPU time.
bool OutboundStream::is_refused() const { return !is_acknowledged_ && failure_count_ > 0; }

void OutboundStream::back_off(MonotonicTime now) {
  if (is_refused()) next_dial_time_ = now + kDialInterval * (1 << (failure_count_ - 1));
}

void OutboundStream::handle_disconnect(std::string_view cause) {
  const MonotonicTime now = MonotonicClock::now();
  back_off(now);
  if (is_refused() && failure_event_throttle_.try_acquire(now, kDropEventInterval)) {
    close_socket(Severity::kWarning, "peer_handshake_failed", cause);
  } else {
    close_socket(Severity::kDebug, "peer_disconnected", cause);
  }
  continue_dialing(now);
}

void OutboundStream::close_socket(Severity severity, std::string_view event_name,
                                  std::string_view cause) {
  report_event(severity, event_name, cause);
  // A reset discards the kernel's queue, whose data would otherwise arrive late.
  boost::system::error_code ignored_error;
  socket_->set_option(tcp::socket::linger(true, 0), ignored_error);
  socket_->close(ignored_error);
  socket_.reset();
  session_.reset();
  handshake_state_.reset();
  --environment_.statistics.connection_count;
  if (!std::exchange(is_acknowledged_, false)) {
    failure_count_ = std::min(failure_count_ + 1, kMaxBackoffExponent);
  }
  std::string().swap(unsent_records_);
  write_scheduled_ = false;
  may_be_stalled_ = false;
  front_offset_ = 0;  // The peer discards a partial frame, so it is sent again whole.
}

void OutboundStream::write_frames() {
  std::string& records = environment_.records;
  records = unsent_records_;
  if (records.size() <= kMaxHandshakeSize) {
    take_frames(environment_.plaintext);
    session_->encrypt_bytes(environment_.plaintext, records);
  }
  boost::system::error_code error;
  const std::size_t written_size = socket_->write_some(asio::buffer(records), error);
  if (error && error != asio::error::would_block) return handle_disconnect(error.message());
  if (!session_->get_error().empty()) return handle_disconnect(session_->get_error());
  may_be_stalled_ = true;
  environment_.statistics.sent_bytes += written_size;
  records.substr(written_size).swap(unsent_records_);  // Also frees the earlier capacity.
  write_scheduled_ = !queue_.empty() || !unsent_records_.empty();
  if (write_scheduled_) {
    socket_->async_wait(tcp::socket::wait_write, bind_to_socket([this] { write_frames(); }));
  }
}

// Joins the next kMaxWriteSize bytes of the queue, so that small frames share a record.
void OutboundStream::take_frames(std::string& plaintext) {
  plaintext.clear();
  while (!queue_.empty() && plaintext.size() < kMaxWriteSize) {
    const std::string_view frame = queue_.front().bytes;
    const std::string_view part = frame.substr(front_offset_, kMaxWriteSize - plaintext.size());
    plaintext += part;
    front_offset_ += part.size();
    if (front_offset_ < frame.size()) return;
    front_offset_ = 0;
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
      {.severity = severity,
       .name = name,
       .detail = fmt::format("peer={}, lane={}: {}", handshake_.destination_id(),
                             handshake_.bulk() ? "bulk" : "stream", cause)});
}

}  // namespace vmesh::net
