#include "net/inbound_streams.h"

#include <algorithm>
#include <vector>

#include "core/error.h"

namespace vmesh::net {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::size_t kReadBufferSize = std::size_t{256} << 10;

struct InboundStreams::Connection {
  std::uint64_t number;
  tcp::socket socket;
  tcp::endpoint remote_endpoint;
  StreamDecoder decoder;
  MonotonicTime deadline;
};

InboundStreams::InboundStreams(asio::io_context& io_context, const PeerTransportOptions& options,
                               PeerStatistics& statistics, Handlers handlers)
    : own_id_(options.self.id()),
      // The sender closes an idle connection first, because only it knows that nothing is in
      // flight.
      idle_timeout_(2 * options.idle_timeout),
      statistics_(statistics),
      handlers_(std::move(handlers)),
      read_buffer_(kReadBufferSize, '\0'),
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

void InboundStreams::close_idle_connections(MonotonicTime now) {
  std::erase_if(connections_, [&](const auto& entry) {
    const Connection& connection = *entry.second;
    boost::system::error_code ignored_error;
    if (now < connection.deadline) return false;
    if (connection.socket.available(ignored_error) > 0) return false;  // This process was stalled.
    if (!connection.decoder.get_handshake()) {
      report_rejection(connection.remote_endpoint, "handshake_timeout: no handshake arrived");
    }
    return true;
  });
}

void InboundStreams::add_connection(tcp::socket socket) {
  boost::system::error_code error;
  const tcp::endpoint remote_endpoint = socket.remote_endpoint(error);
  if (!error) socket.non_blocking(true, error);
  if (error) return;
  if (connections_.size() >= kMaxConnectionCount) {
    report_rejection(remote_endpoint,
                     fmt::format("too_many_connections: the limit is {}", kMaxConnectionCount));
    return;
  }
  const auto connection = std::make_shared<Connection>(
      Connection{next_connection_number_++, std::move(socket), remote_endpoint,
                 StreamDecoder(own_id_), MonotonicClock::now() + kHandshakeTimeout});
  connections_.emplace(connection->number, connection);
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
  if (error && error != asio::error::would_block) {
    connections_.erase(connection->number);
    return;
  }
  statistics_.received_bytes += size;
  // Handlers run after decoding, so that an Error from one is not mistaken for invalid input.
  std::optional<pb::PeerHandshake> new_handshake;
  std::vector<pb::Message> messages;
  try {
    connection->decoder.decode_bytes(
        std::string_view(read_buffer_).substr(0, size),
        {.on_handshake = [&](const pb::PeerHandshake& handshake) { new_handshake = handshake; },
         .on_message = [&](pb::Message message) { messages.push_back(std::move(message)); }});
    wait_for_input(connection);
  } catch (const Error& decode_error) {
    report_rejection(connection->remote_endpoint, decode_error.what());
    connections_.erase(connection->number);
  }
  const auto& handshake = connection->decoder.get_handshake();
  if (!handshake) return;
  connection->deadline = MonotonicClock::now() + idle_timeout_;
  if (new_handshake) {
    close_predecessor(*connection, *handshake);
    handlers_.on_handshake(*handshake);
  }
  for (pb::Message& message : messages) {
    handlers_.on_message(handshake->source_id(), std::move(message));
  }
}

void InboundStreams::close_predecessor(const Connection& connection,
                                       const pb::PeerHandshake& handshake) {
  std::erase_if(connections_, [&](const auto& entry) {
    const auto& other = entry.second->decoder.get_handshake();
    return entry.first < connection.number && other && other->bulk() == handshake.bulk() &&
           other->source_id() == handshake.source_id();
  });
}

void InboundStreams::report_rejection(const tcp::endpoint& endpoint, std::string_view cause) {
  ++statistics_.rejected_input_count;
  handlers_.on_event({.severity = Severity::kWarning,
                      .name = "peer_connection_rejected",
                      .detail = fmt::format("host={}, port={}: {}", endpoint.address().to_string(),
                                            endpoint.port(), cause)});
}

}  // namespace vmesh::net
