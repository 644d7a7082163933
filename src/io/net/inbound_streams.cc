#include "net/inbound_streams.h"

#include <algorithm>
#include <vector>

#include "core/error.h"
#include "net/peer_authorization.h"

namespace vmesh::net {

namespace asio = boost::asio;
using asio::ip::tcp;
using security::MutualTlsSession;

constexpr std::size_t kReadBufferSize = std::size_t{128} << 10;
constexpr Duration kRejectionEventInterval = 100ms;

struct InboundStreams::Connection {
  std::uint64_t number;
  tcp::socket socket;
  tcp::endpoint remote_endpoint;
  std::unique_ptr<MutualTlsSession> session;
  StreamDecoder decoder;
  MonotonicTime deadline;
};

InboundStreams::InboundStreams(asio::io_context& io_context, const PeerTransportOptions& options,
                               PeerStatistics& statistics, Handlers handlers)
    : own_id_(options.self.id()),
      credentials_(options.credentials),
      revocations_(*options.revocations),
      // The sender closes an idle connection first, because only it knows that nothing is in
      // flight.
      idle_timeout_(2 * options.idle_timeout),
      statistics_(statistics),
      handlers_(std::move(handlers)),
      read_buffer_(kReadBufferSize, '\0'),
      plaintext_buffer_(kReadBufferSize + MutualTlsSession::kMaxHeldSize, '\0'),
      listener_(std::make_shared<TcpListener>(
          io_context, options.bind_host, options.self.peer_port(),
          [this](tcp::socket socket) { add_connection(std::move(socket)); })) {
  listener_->set_accepting(true);
}

bool InboundStreams::has_connection(const NodeId& source) const {
  return std::any_of(connections_.begin(), connections_.end(), [&](const auto& entry) {
    const auto& handshake = entry.second->decoder.get_handshake();
    return handshake && handshake->source_id() == source;
  });
}

void InboundStreams::close_idle_connections(MonotonicTime now,
                                            const std::function<bool(const NodeId&)>& is_active) {
  const auto is_expired = [now](const tcp::socket& socket, MonotonicTime deadline) {
    boost::system::error_code ignored_error;
    // With waiting input, this process was stalled.
    return now >= deadline && socket.available(ignored_error) == 0;
  };
  std::erase_if(pending_connections_, [&](const auto& entry) {
    const PendingConnection& pending = entry.second;
    if (!pending.state->has_timed_out(*pending.socket, now, kHandshakeTimeout) &&
        now - pending.state->send_time < kMaxFlightDuration) {
      return false;
    }
    report_rejection(pending.remote_endpoint, "handshake_timeout: no handshake arrived");
    return true;
  });
  std::erase_if(connections_, [&](const auto& entry) {
    const Connection& connection = *entry.second;
    if (revocations_.contains(connection.session->get_peer_identity().id)) return true;
    const auto& handshake = connection.decoder.get_handshake();
    return is_expired(connection.socket, connection.deadline) &&
           !(handshake && is_active(handshake->source_id()));
  });
}

void InboundStreams::add_connection(tcp::socket socket) {
  boost::system::error_code error;
  const tcp::endpoint remote_endpoint = socket.remote_endpoint(error);
  if (error) return;
  const auto host_count = static_cast<std::size_t>(std::count_if(
      pending_connections_.begin(), pending_connections_.end(), [&](const auto& entry) {
        return entry.second.remote_endpoint.address() == remote_endpoint.address();
      }));
  if (get_connection_count() >= kMaxConnectionCount ||
      pending_connections_.size() >= kMaxPendingCount || host_count >= kMaxPendingCountPerHost) {
    return report_rejection(
        remote_endpoint,
        fmt::format("too_many_connections: the limits are {} in all, {} in a handshake, and {} in "
                    "a handshake per host",
                    kMaxConnectionCount, kMaxPendingCount, kMaxPendingCountPerHost));
  }
  const std::uint64_t number = next_connection_number_++;
  const auto shared_socket = std::make_shared<tcp::socket>(std::move(socket));
  const PendingConnection& pending =
      pending_connections_[number] = {shared_socket, remote_endpoint};
  start_tls_handshake(shared_socket, credentials_, MutualTlsSession::Side::kServer,
                      std::bind_front(&InboundStreams::adopt_session, this, number), pending.state);
}

void InboundStreams::adopt_session(std::uint64_t number, std::unique_ptr<MutualTlsSession> session,
                                   const std::string& error) {
  const PendingConnection pending = std::move(pending_connections_.extract(number).mapped());
  if (!session) return report_rejection(pending.remote_endpoint, "tls_failed: " + error);
  const security::Identity identity = session->get_peer_identity();
  if (revocations_.contains(identity.id)) {
    return report_rejection(pending.remote_endpoint, "revoked: " + format_identity(identity));
  }
  if (!is_peer_role(identity.role)) {
    return report_rejection(
        pending.remote_endpoint,
        fmt::format("wrong_role: {}, expected a node or a controller", format_identity(identity)));
  }
  const auto connection = std::make_shared<Connection>(
      Connection{number, std::move(*pending.socket), pending.remote_endpoint, std::move(session),
                 StreamDecoder(identity.id, own_id_), MonotonicClock::now() + kHandshakeTimeout});
  connections_.emplace(number, connection);
  read_input(connection);
}

void InboundStreams::wait_for_input(const std::shared_ptr<Connection>& connection) {
  connection->socket.async_wait(
      tcp::socket::wait_read,
      [this, weak_connection = std::weak_ptr(connection)](boost::system::error_code) {
        // Only connections_ owns a connection, so a live one implies that this object is alive.
        if (const auto live_connection = weak_connection.lock()) read_input(live_connection);
      });
}

void InboundStreams::read_input(const std::shared_ptr<Connection>& connection) {
  boost::system::error_code error;
  const std::size_t size = connection->socket.read_some(asio::buffer(read_buffer_), error);
  const bool has_ended = error && error != asio::error::would_block;
  const std::string_view plaintext =
      connection->session->decrypt_bytes({read_buffer_.data(), size}, plaintext_buffer_);
  statistics_.received_bytes += plaintext.size();
  // Handlers run after decoding, so that an Error from one is not mistaken for invalid input.
  std::optional<pb::PeerHandshake> new_handshake;
  std::vector<pb::Message> messages;
  try {
    connection->decoder.decode_bytes(
        plaintext,
        {.on_handshake = [&](const pb::PeerHandshake& handshake) { new_handshake = handshake; },
         .on_message = [&](pb::Message message) { messages.push_back(std::move(message)); }});
    const std::string& session_error = connection->session->get_error();
    if (!session_error.empty()) throw Error("tls_failed", "{}", session_error);
    if (has_ended) {
      connections_.erase(connection->number);
    } else {
      wait_for_input(connection);
    }
  } catch (const Error& decode_error) {
    report_rejection(connection->remote_endpoint, decode_error.what());
    connections_.erase(connection->number);
  }
  const auto& handshake = connection->decoder.get_handshake();
  if (!handshake) return;
  connection->deadline = MonotonicClock::now() + idle_timeout_;
  if (new_handshake && !accept_handshake(*connection, *handshake)) return;
  for (pb::Message& message : messages) {
    handlers_.on_message(handshake->source_id(), std::move(message));
  }
}

// Returns false if a later connection has replaced this one, whose datagram key may be obsolete.
bool InboundStreams::accept_handshake(Connection& connection, const pb::PeerHandshake& handshake) {
  std::vector<std::uint64_t> numbers;  // Of the connections of this source and lane, ascending.
  for (const auto& [number, other] : connections_) {
    const auto& known = other->decoder.get_handshake();
    if (known && known->bulk() == handshake.bulk() && known->source_id() == handshake.source_id()) {
      numbers.push_back(number);
    }
  }
  const bool is_latest = numbers.empty() || numbers.back() <= connection.number;
  for (const std::uint64_t number : numbers) {
    if (number != std::max(numbers.back(), connection.number)) connections_.erase(number);
  }
  if (!is_latest) return false;
  handlers_.on_handshake(handshake, connection.session->get_peer_identity().role);
  std::string records;
  connection.session->encrypt_bytes(kHandshakeAcknowledgement, records);
  boost::system::error_code ignored_error;  // The next read reports it.
  connection.socket.write_some(asio::buffer(records), ignored_error);
  return true;
}

void InboundStreams::report_rejection(const tcp::endpoint& endpoint, std::string_view cause) {
  ++statistics_.rejected_input_count;
  if (!rejection_throttle_.try_acquire(MonotonicClock::now(), kRejectionEventInterval)) return;
  handlers_.on_event({.severity = Severity::kWarning,
                      .name = "peer_connection_rejected",
                      .detail = fmt::format("host={}, port={}: {}", endpoint.address().to_string(),
                                            endpoint.port(), cause)});
}

}  // namespace vmesh::net
