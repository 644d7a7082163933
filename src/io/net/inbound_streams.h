#pragma once

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/peer_framing.h"
#include "net/peer_transport.h"
#include "net/tcp_listener.h"
#include "net/tls_handshake.h"
#include "security/mutual_tls_session.h"

namespace vmesh::net {

// Accepts and authenticates peer connections, and decodes their frames. A peer's new connection
// replaces its earlier one on the same lane. Invalid input closes only its connection. Not
// thread-safe.
class InboundStreams {
 public:
  static constexpr std::size_t kMaxConnectionCount = 16384;
  // Connections that have not authenticated yet.
  static constexpr std::size_t kMaxPendingCount = 4096;
  static constexpr std::size_t kMaxPendingCountPerHost = 128;
  // For each flight of the peer. The longer limit applies while its bytes keep arriving.
  static constexpr Duration kHandshakeTimeout = 5s;
  static constexpr Duration kMaxFlightDuration = 20s;

  struct Handlers {
    std::function<void(const pb::PeerHandshake&, security::Role)> on_handshake;
    PeerTransport::MessageHandler on_message;
    std::function<void(Event)> on_event;
  };

  // Throws Error("listen_failed").
  InboundStreams(boost::asio::io_context& io_context, const PeerTransportOptions& options,
                 PeerStatistics& statistics, Handlers handlers);
  InboundStreams(const InboundStreams&) = delete;
  InboundStreams& operator=(const InboundStreams&) = delete;

  [[nodiscard]] std::uint16_t get_port() const { return listener_->get_port(); }
  [[nodiscard]] std::size_t get_connection_count() const {
    return pending_connections_.size() + connections_.size();
  }
  [[nodiscard]] bool has_connection(const NodeId& source) const;
  // Also closes those of revoked ids. An idle connection stays open while its source `is_active`,
  // such as with datagrams.
  void close_idle_connections(MonotonicTime now,
                              const std::function<bool(const NodeId&)>& is_active);

 private:
  struct PendingConnection {
    std::shared_ptr<boost::asio::ip::tcp::socket> socket;
    boost::asio::ip::tcp::endpoint remote_endpoint;
    std::shared_ptr<HandshakeState> state = std::make_shared<HandshakeState>();
  };
  struct Connection;

  void add_connection(boost::asio::ip::tcp::socket socket);
  void adopt_session(std::uint64_t number, std::unique_ptr<security::MutualTlsSession> session,
                     const std::string& error);
  void wait_for_input(const std::shared_ptr<Connection>& connection);
  void read_input(const std::shared_ptr<Connection>& connection);
  [[nodiscard]] bool accept_handshake(Connection& connection, const pb::PeerHandshake& handshake);
  void report_rejection(const boost::asio::ip::tcp::endpoint& endpoint, std::string_view cause);

  const NodeId own_id_;
  const security::MutualTlsPointer credentials_;
  const security::RevocationList& revocations_;
  const Duration idle_timeout_;
  PeerStatistics& statistics_;
  const Handlers handlers_;
  std::string read_buffer_;  // Shared by all connections, like plaintext_buffer_.
  std::string plaintext_buffer_;
  Throttle rejection_throttle_;
  std::uint64_t next_connection_number_ = 0;
  std::map<std::uint64_t, PendingConnection> pending_connections_;
  std::map<std::uint64_t, std::shared_ptr<Connection>> connections_;
  std::shared_ptr<TcpListener> listener_;
};

}  // namespace vmesh::net
