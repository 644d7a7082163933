#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "delivery/relay/token_bucket.h"
#include "net/datagram_socket.h"
#include "net/peer_datagram.h"
#include "net/peer_transport.h"

namespace vmesh::net {

struct PeerState;  // The user of the table defines it.

// Exchanges authenticated packets with peers over associations, whose keys come from DTLS: dials,
// accepts, replaces keys and detects a peer's restart. Either side may dial, and each sends on its
// latest association. No handler runs inside a call of a method, or after destruction. Not
// thread-safe.
class AssociationTable {
 public:
  using Endpoint = DatagramSocket::Endpoint;

  // Of handshakes that other processes have begun.
  static constexpr std::size_t kMaxPendingCountWithoutCookie = 16;
  static constexpr std::size_t kMaxPendingCountPerHost = 128;
  static constexpr std::size_t kMaxPendingCount = 1024;
  static constexpr std::size_t kMaxAssociationCount = 16384;
  // Of the dials that are not urgent, above kMaxDialLoadDelay. The burst replaces the peers of a
  // lost cabinet.
  static constexpr double kDialBurstCount = 16;
  static constexpr double kStressedDialsPerSecond = 2;
  static constexpr Duration kMaxDialLoadDelay = 200ms;

  struct Handlers {
    // The peer has a new association, or has lost the one on which packets were sent. The result
    // stays valid until remove_peer.
    std::function<PeerState&(const NodeId& peer, const Endpoint&, bool has_lost_packets)> on_change;
    std::function<void(PeerState& peer, const security::Identity& source, std::string_view packet,
                       MonotonicTime arrival_time)>
        on_packet;
    std::function<void()> on_input_end;  // Follows the packets of each wakeup.
    // For failures that can repeat with every datagram.
    std::function<void(std::string_view name, std::string detail)> on_warning;
    std::function<LinkEstimate()> get_own_estimate;  // Of the link of this process to itself.
  };

  // `options` and `statistics` outlive this object. Throws Error("listen_failed").
  AssociationTable(boost::asio::io_context& io_context, const PeerTransportOptions& options,
                   PeerStatistics& statistics, Handlers handlers);
  ~AssociationTable();
  AssociationTable(const AssociationTable&) = delete;
  AssociationTable& operator=(const AssociationTable&) = delete;

  [[nodiscard]] std::uint16_t get_port() const { return socket_.get_port(); }
  [[nodiscard]] std::size_t get_association_count() const { return associations_.size(); }
  void set_faults(EmulatedFaults faults) { faults_ = std::move(faults); }

  // Dials unless a handshake is running, or earlier ones were refused a moment ago. The handshakes
  // of an urgent peer precede others, which draw on a budget while this process is under load.
  void dial_peer(const NodeId& id, const Endpoint& endpoint, bool is_urgent);
  // Sends packets while `write_packet` produces one. Returns false if the peer has no association.
  bool send_packets(const NodeId& id, const std::function<bool(std::string&)>& write_packet);
  void flush_datagrams() { socket_.flush_datagrams(); }
  void remove_peer(const NodeId& id);
  // Removes abandoned handshakes and replaced associations.
  void remove_expired_associations(MonotonicTime now);

 private:
  struct Association;
  using AssociationPointer = std::shared_ptr<Association>;
  struct Peer {
    std::vector<AssociationPointer> associations;  // Established, the latest last.
    AssociationPointer dial;
    bool has_answered = false;
    int refusal_count = 0;  // Consecutive answered dials that gave no authentic packet.
    MonotonicTime next_dial_time = kDistantPast;
    MonotonicTime late_answer_time = kDistantPast;  // Of the last answer to an expired dial.
  };
  struct ExpiredDial {
    NodeId peer_id;
    MonotonicTime end_time;
  };

  void handle_datagram(std::string_view bytes, const Endpoint& source, MonotonicTime arrival_time);
  void record_late_answer(AssociationId id, MonotonicTime arrival_time);
  void accept_hello(const PeerDatagram& hello, const Endpoint& source);
  [[nodiscard]] std::string compute_cookie(AssociationId id, const Endpoint& source) const;
  void handle_handshake_input(const AssociationPointer& association, std::string_view records);
  void start_step(const AssociationPointer& association);
  void finish_step(const AssociationPointer& association);
  void establish_association(const AssociationPointer& association);
  void handle_late_records(const AssociationPointer& association, std::string_view records);
  void open_packet(Association& association, std::string_view datagram, const Endpoint& source,
                   MonotonicTime arrival_time);
  void fail_association(const AssociationPointer& association, std::string_view cause);
  void remove_association(const AssociationPointer& entry);
  void end_handshake(const Association& association);
  void send_handshake_output(Association& association);
  void send_datagram(const PeerDatagram& datagram, const Endpoint& destination);
  void reject_input(std::string_view event_name, const Endpoint& source, std::string_view cause);
  [[nodiscard]] bool is_isolated_from(const Endpoint& endpoint) const;

  boost::asio::io_context& io_context_;
  const PeerTransportOptions& options_;
  PeerStatistics& statistics_;
  const Handlers handlers_;
  const std::string cookie_key_;
  EmulatedFaults faults_;
  std::unordered_map<AssociationId, AssociationPointer> associations_;
  std::unordered_map<NodeId, Peer> peers_;
  std::unordered_map<AssociationId, ExpiredDial> expired_dials_;  // At most 4 per peer.
  std::multimap<boost::asio::ip::address, AssociationId> pending_ids_;
  delivery::TokenBucket dial_budget_{kDialBurstCount, kStressedDialsPerSecond};
  std::string packet_;  // Scratch space.
  DatagramSocket socket_;
};

}  // namespace vmesh::net
