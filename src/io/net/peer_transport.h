#pragma once

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "runtime/effects.h"
#include "security/mutual_tls_context.h"
#include "security/revocation_list.h"
#include "system/faults.h"

namespace vmesh::net {

struct PeerTransportOptions {
  // Peers learn id, cabinet, host and peer_port from the handshake. Port 0 selects a free port.
  pb::NodeInfo self;
  std::string bind_host;  // The address to listen on and connect from. Empty selects self.host.
  security::MutualTlsPointer credentials;  // Required. Of a node or a controller with self.id.
  // No traffic is exchanged with these ids. The transport adds those that controllers send it, and
  // on a controller sends them to each peer that has others. Outlives the transport. May be null.
  security::RevocationList* revocations = nullptr;
  Duration idle_timeout = 60s;
  // Replaces a connection in retransmission backoff as soon as its peer is heard again. Turned off
  // only to measure its effect: see journal/stream-redial.md.
  bool redials_stalled_streams = true;
  // Called when a peer's host accepts the first connection of a lane. May be empty.
  std::function<void(const NodeId& peer)> on_handshake_started;
};

struct PeerStatistics {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t dropped_message_count = 0;  // Unknown peer, oversized, full queue or stale.
  std::uint64_t rejected_input_count = 0;   // Malformed, unauthenticated or unauthorized.
  std::uint64_t redial_count = 0;
  std::uint64_t connection_count = 0;  // Open now, in both directions.
  std::uint64_t queued_bytes = 0;      // Waiting now.
};

// Carries messages between nodes and controllers, encrypted and mutually authenticated: the source
// of a message is the id in its sender's certificate, and only controllers can send the messages of
// controllers. Any message may be lost, and none is duplicated. Never blocks. Not thread-safe:
// every call and callback happens on the thread that runs `io_context`. No callback runs inside a
// call of a method, or after destruction.
class PeerTransport {
 public:
  using MessageHandler = std::function<void(const NodeId& source, pb::Message message)>;
  using EventHandler = std::function<void(const Event& event)>;

  // Binds the TCP and UDP port. Throws Error if that fails.
  PeerTransport(boost::asio::io_context& io_context, PeerTransportOptions options,
                MessageHandler on_message, EventHandler on_event);
  ~PeerTransport();
  PeerTransport(const PeerTransport&) = delete;
  PeerTransport& operator=(const PeerTransport&) = delete;

  // Sets the address of node.id from host, peer_port and cabinet. A peer that sent a message
  // recently is reachable without this.
  void update_peer(const pb::NodeInfo& node);

  // Connects on demand. `destination` may be this process. A datagram uses kStream if it is too
  // large, or until the peer has its key. The limits of the stream lanes are in peer_framing.h.
  void send(const NodeId& destination, Lane lane, const pb::Message& message);

  // Replaces the emulated isolation, delay and loss.
  void set_faults(const EmulatedFaults& faults);

  [[nodiscard]] std::uint16_t get_port() const;
  [[nodiscard]] const security::MutualTlsContext& get_credentials() const;
  [[nodiscard]] PeerStatistics get_statistics() const;

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace vmesh::net
