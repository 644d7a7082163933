#pragma once

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "link/link_statistics.h"
#include "net/message_kind.h"
#include "net/revocation_bootstrap.h"
#include "net/traffic_class.h"
#include "runtime/effects.h"
#include "runtime/link_estimate.h"
#include "security/mutual_tls_context.h"
#include "security/revocation_list.h"
#include "system/faults.h"

namespace vmesh::net {

struct PeerTransportOptions {
  pb::NodeInfo self;      // Only id, cabinet, host and peer_port are used. Port 0 is any free one.
  std::string bind_host;  // The address to send and receive on. Empty selects self.host.
  security::MutualTlsPointer credentials;  // Required. Of a node or a controller with self.id.
  // No traffic is exchanged with these ids. The transport adds those that controllers send it, and
  // on a controller sends them to each peer that has others. Outlives the transport. May be null.
  security::RevocationList* revocations = nullptr;
  RevocationState revocation_state = RevocationState::kCurrent;
  Duration idle_timeout = 60s;
  // A new handshake then replaces the keys. AES-GCM is safe for 2^24.5 records of 16 KiB.
  std::uint64_t max_packets_per_key = std::uint64_t{1} << 23;
  // Called when a peer's process first answers a handshake. May be empty.
  std::function<void(const NodeId& peer)> on_handshake_started;
  // Called once, when a controller has confirmed `revocations`. May be empty.
  std::function<void()> on_revocations_confirmed;
  TrafficClass traffic_class = TrafficClass::kPriority;
};

struct PeerStatistics {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_packet_count = 0;
  link::PacketCounts sent_packet_counts{};
  std::uint64_t lost_packet_count = 0;
  std::uint64_t dropped_message_count = 0;  // Unknown peer, oversized, full queue or stale.
  std::uint64_t rejected_input_count = 0;   // Malformed, unauthenticated or unauthorized.
  std::uint64_t handshake_count = 0;        // Completed.
  std::uint64_t connection_count = 0;       // Associations now.
  std::uint64_t queued_bytes = 0;           // Waiting or unacknowledged now.
  std::map<MessageKind, std::uint64_t> sent_message_counts;  // To other processes.
};

struct LinkStatus {
  NodeId peer;
  LinkEstimate estimate;
  double send_bytes_per_second = 0;  // The pacing rate.
};

// Carries messages between nodes and controllers, encrypted and mutually authenticated: the source
// of a message is the id in its sender's certificate, and only controllers can send the messages of
// controllers. Any message may be lost, and no process receives one twice. Never blocks. Not
// thread-safe: every call and callback happens on the thread that runs `io_context`. No callback
// runs inside a call of a method, or after destruction. See src/protocol/link/README.md.
class PeerTransport {
 public:
  using MessageHandler = std::function<void(const NodeId& source, pb::Message message)>;
  using EventHandler = std::function<void(const Event& event)>;

  // Binds the UDP port. Throws Error if that fails.
  PeerTransport(boost::asio::io_context& io_context, PeerTransportOptions options,
                MessageHandler on_message, EventHandler on_event);
  ~PeerTransport();
  PeerTransport(const PeerTransport&) = delete;
  PeerTransport& operator=(const PeerTransport&) = delete;

  // Sets the address of node.id from host and peer_port. A peer that sent a message recently is
  // reachable without this.
  void update_peer(const pb::NodeInfo& node);

  // Connects on demand. `destination` may be this process. A datagram uses kStream if it is too
  // large. The messages of one handler of the event loop share packets.
  void send(SendMessage effect);
  void send(const NodeId& destination, Lane lane, pb::Message message) {
    send({destination, lane, std::move(message)});
  }

  // For a transport that no controller contacts: another one has confirmed `revocations`.
  void confirm_revocations();

  // Replaces the emulated isolation.
  void set_faults(const EmulatedFaults& faults);

  [[nodiscard]] std::uint16_t get_port() const;
  [[nodiscard]] const security::MutualTlsContext& get_credentials() const;
  [[nodiscard]] PeerStatistics get_statistics() const;
  // Estimates decay with `now`.
  [[nodiscard]] LinkEstimate get_link(const NodeId& peer,
                                      MonotonicTime now = MonotonicClock::now()) const;
  // Lists the links that are not idle, to peers with which this process shares a log. That excludes
  // most of its peers, which bounds the series of metrics.
  [[nodiscard]] std::vector<LinkStatus> list_links() const;

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace vmesh::net
