#include "net/peer_transport.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <random>

#include "core/error.h"
#include "net/datagram_socket.h"
#include "net/inbound_streams.h"
#include "net/link_emulator.h"
#include "net/outbound_stream.h"
#include "net/peer_authorization.h"
#include "net/peer_framing.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::size_t kMaxLearnedPeerCount = 8192;
constexpr Duration kMaxSweepInterval = 2s;
constexpr Duration kWarningInterval = 1s;
constexpr Duration kRevocationInterval = 500ms;

struct Peer {
  tcp::endpoint endpoint;
  std::string cabinet;
  bool is_learned = true;  // Known only from its own traffic, and forgotten when idle.
  bool is_urgent = false;  // It has exchanged leases or logs with this process.
  MonotonicTime last_use_time = kDistantPast;
  std::array<std::shared_ptr<OutboundStream>, 2> streams;  // kStream and kBulk. Null until used.
  security::Role role = security::Role::kNode;  // From the certificate of its last connection.
  std::unique_ptr<DatagramOpener> opener;       // Null until it announces a key.
  Throttle revocation_throttle;

  void set_endpoint(const tcp::endpoint& new_endpoint) {
    if (std::exchange(endpoint, new_endpoint) != new_endpoint) streams = {};
  }
};

PeerTransportOptions apply_defaults(PeerTransportOptions options,
                                    security::RevocationList& default_revocations) {
  if (options.revocations == nullptr) options.revocations = &default_revocations;
  if (options.bind_host.empty()) options.bind_host = options.self.host();
  return options;
}

}  // namespace

class PeerTransport::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(asio::io_context& io_context, PeerTransportOptions options,
                 MessageHandler on_message, EventHandler on_event)
      : options_(apply_defaults(std::move(options), default_revocations_)),
        on_message_(std::move(on_message)),
        on_event_(std::move(on_event)),
        inbound_streams_(io_context, options_, statistics_,
                         {std::bind_front(&Implementation::handle_handshake, this),
                          std::bind_front(&Implementation::handle_message, this),
                          std::bind_front(&Implementation::report_event, this)}),
        port_(inbound_streams_.get_port()),
        environment_{
            io_context,           asio::ip::make_address(options_.bind_host),
            statistics_,          std::bind_front(&Implementation::report_event, this),
            options_.credentials, std::bind_front(&Implementation::report_handshake, this)},
        datagram_socket_(io_context, {environment_.local_address, port_},
                         std::bind_front(&Implementation::handle_datagram, this)),
        emulator_(std::random_device()()),
        release_timer_(io_context),
        sweep_timer_(io_context) {}

  void update_peer(const pb::NodeInfo& node) {
    boost::system::error_code error;
    const auto address = asio::ip::make_address(node.host(), error);
    if (error || node.peer_port() == 0 || node.peer_port() > UINT16_MAX) {
      report_warning("peer_address_invalid", fmt::format("peer={}, host={}, peer_port={}",
                                                         node.id(), node.host(), node.peer_port()));
      return;
    }
    const auto [entry, is_new] = peers_.try_emplace(node.id());
    Peer& peer = entry->second;
    if (std::exchange(peer.is_learned, false) && !is_new) --learned_peer_count_;
    peer.set_endpoint({address, static_cast<std::uint16_t>(node.peer_port())});
    if (!node.cabinet().empty()) peer.cabinet = node.cabinet();
  }

  void send(const NodeId& destination, Lane lane, const pb::Message& message) {
    if (destination == options_.self.id()) {
      post_action([this, message] { on_message_(options_.self.id(), message); });
      return;
    }
    if (is_revoked(destination)) return;
    const std::size_t size = message.ByteSizeLong();
    if (lane == Lane::kDatagram && size > kMaxDatagramMessageSize) lane = Lane::kStream;
    const std::size_t max_size = lane == Lane::kBulk ? kMaxBulkMessageSize : kMaxStreamMessageSize;
    const auto entry = peers_.find(destination);
    if (entry == peers_.end() || size > max_size) {
      ++statistics_.dropped_message_count;
      report_warning(size > max_size ? "peer_message_too_large" : "peer_unknown",
                     fmt::format("peer={}, size={}, max_size={}", destination, size, max_size));
      return;
    }
    Packet packet{destination, lane, encode_message(message)};
    // Status queries concern no lease.
    entry->second.is_urgent |= message.has_log() && !message.log().has_status_request() &&
                               !message.log().has_status_reply();
    const bool is_in_own_cabinet = entry->second.cabinet == options_.self.cabinet();
    const MonotonicTime now = MonotonicClock::now();
    const auto release_time = emulator_.get_next_release_time();
    if (auto due_packet = emulator_.submit_packet(std::move(packet), is_in_own_cabinet, now)) {
      transmit_packet(entry->second, std::move(*due_packet), now);
    } else if (emulator_.get_next_release_time() != release_time) {
      schedule_release();
    }
  }

  void set_faults(const EmulatedFaults& faults) { emulator_.set_faults(faults); }
  [[nodiscard]] std::uint16_t get_port() const { return port_; }
  [[nodiscard]] const PeerTransportOptions& get_options() const { return options_; }

  [[nodiscard]] PeerStatistics get_statistics() const {
    PeerStatistics statistics = statistics_;
    statistics.connection_count += inbound_streams_.get_connection_count();
    return statistics;
  }

  void schedule_sweep() {
    sweep_timer_.expires_after(std::min(kMaxSweepInterval, options_.idle_timeout));
    sweep_timer_.async_wait([weak_self = weak_from_this()](boost::system::error_code) {
      if (const auto self = weak_self.lock()) self->remove_idle_state();
    });
  }

 private:
  [[nodiscard]] bool is_revoked(std::string_view id) const {
    return options_.revocations->contains(id);
  }

  [[nodiscard]] std::string encode_message(const pb::Message& message) const {
    const std::uint64_t digest = options_.revocations->get_digest();
    if (digest == 0 || !message.has_control()) return encode_frame(message);
    pb::Message stamped_message = message;
    stamped_message.set_revocation_digest(digest);
    return encode_frame(stamped_message);
  }

  // Nodes report and controllers exchange summaries every second, so a lost list is sent again.
  void send_missing_revocations(const NodeId& destination, Peer& peer, std::uint64_t peer_digest) {
    const security::RevocationList& revocations = *options_.revocations;
    if (peer_digest == revocations.get_digest() || revocations.get_ids().empty() ||
        options_.credentials->get_identity().role != security::Role::kController ||
        !peer.revocation_throttle.try_acquire(peer.last_use_time, kRevocationInterval)) {
      return;
    }
    pb::Message message;
    for (const std::string& id : revocations.get_ids()) message.mutable_revocations()->add_ids(id);
    send(destination, Lane::kStream, message);
  }

  void merge_revocations(const pb::Revocations& revocations) {
    try {
      for (const std::string& id : revocations.ids()) options_.revocations->add_id(id);
    } catch (const Error& error) {
      report_warning("revocations_rejected", error.what());
    }
  }

  void transmit_packet(Peer& peer, Packet packet, MonotonicTime now) {
    if (emulator_.get_faults().drops_outbound && !is_exempt(peer)) return;
    peer.last_use_time = now;
    OutboundStream& stream = get_stream(packet.destination, peer, packet.lane);
    if (peer.is_urgent && packet.lane != Lane::kBulk) stream.mark_urgent();
    DatagramSealer* sealer = stream.find_datagram_sealer();
    if (packet.lane != Lane::kDatagram || sealer == nullptr) {
      return stream.send_frame(std::move(packet.bytes), now);
    }
    send_datagram(
        sealer->seal_datagram(cipher_, std::string_view(packet.bytes).substr(kFrameHeaderSize)),
        {peer.endpoint.address(), peer.endpoint.port()});
    stream.keep_connected(now);
  }

  void send_datagram(std::string_view datagram, const DatagramSocket::Endpoint& destination) {
    if (datagram_socket_.send_datagram(datagram, destination)) {
      statistics_.sent_bytes += datagram.size();
    } else {
      ++statistics_.dropped_message_count;
    }
  }

  // Datagrams belong to the stream lane, whose connections announce their key.
  OutboundStream& get_stream(const NodeId& destination, Peer& peer, Lane lane) {
    auto& stream = peer.streams.at(lane == Lane::kBulk ? 1 : 0);
    if (stream) return *stream;
    pb::PeerHandshake handshake;
    handshake.set_version(kPeerProtocolVersion);
    handshake.set_source_id(options_.self.id());
    handshake.set_source_cabinet(options_.self.cabinet());
    handshake.set_source_host(options_.self.host());
    handshake.set_source_port(port_);
    handshake.set_destination_id(destination);
    handshake.set_bulk(lane == Lane::kBulk);
    stream = std::make_shared<OutboundStream>(environment_, peer.endpoint, std::move(handshake));
    return *stream;
  }

  void schedule_release() {
    const auto release_time = emulator_.get_next_release_time();
    if (!release_time) return;
    release_timer_.expires_at(*release_time);
    release_timer_.async_wait([weak_self = weak_from_this()](boost::system::error_code error) {
      if (const auto self = weak_self.lock(); self && !error) self->release_packets();
    });
  }

  void release_packets() {
    const MonotonicTime now = MonotonicClock::now();
    while (auto packet = emulator_.take_due_packet(now)) {
      const auto entry = peers_.find(packet->destination);
      if (entry != peers_.end()) transmit_packet(entry->second, std::move(*packet), now);
    }
    schedule_release();
  }

  // Returns null if the peer is new and the table is full.
  Peer* find_or_learn_peer(const NodeId& id, const tcp::endpoint& endpoint) {
    if (const auto entry = peers_.find(id); entry != peers_.end()) return &entry->second;
    if (learned_peer_count_ >= kMaxLearnedPeerCount) return nullptr;
    ++learned_peer_count_;
    return &peers_.emplace(id, Peer{.endpoint = endpoint, .last_use_time = MonotonicClock::now()})
                .first->second;
  }

  void handle_handshake(const pb::PeerHandshake& handshake, security::Role role) {
    const tcp::endpoint endpoint(asio::ip::make_address(handshake.source_host()),
                                 static_cast<std::uint16_t>(handshake.source_port()));
    Peer* peer = find_or_learn_peer(handshake.source_id(), endpoint);
    if (peer == nullptr) return;
    if (peer->is_learned) peer->set_endpoint(endpoint);
    if (peer->cabinet.empty()) peer->cabinet = handshake.source_cabinet();
    peer->role = role;
    if (!handshake.has_datagram_key()) return;
    if (!peer->opener) peer->opener = std::make_unique<DatagramOpener>();
    peer->opener->set_key(handshake.datagram_key());
  }

  void handle_datagram(std::string_view bytes, const DatagramSocket::Endpoint& source) {
    statistics_.received_bytes += bytes.size();
    std::optional<PeerMessage> input;
    try {
      input = open_datagram(parse_datagram(bytes), source);
    } catch (const Error& error) {
      ++statistics_.rejected_input_count;
      report_warning("peer_datagram_rejected",
                     fmt::format("host={}, port={}: {}", source.address().to_string(),
                                 source.port(), error.what()));
    }
    if (!input || is_revoked(input->source)) return;
    get_stream(input->source, peers_.at(input->source), Lane::kStream)
        .keep_connected(MonotonicClock::now());
    handle_message(input->source, std::move(input->message));
  }

  // Returns nothing for a notice, and for a datagram that it answers with one. Throws Error.
  std::optional<PeerMessage> open_datagram(const Datagram& datagram,
                                           const DatagramSocket::Endpoint& source) {
    if (datagram.is_unknown_key_notice) {
      const auto entry = peers_.find(datagram.destination);
      if (entry != peers_.end() && entry->second.streams[0]) {
        entry->second.streams[0]->handle_unknown_key(datagram.key_id, MonotonicClock::now());
      }
      return std::nullopt;
    }
    if (datagram.destination != options_.self.id()) {
      throw Error("wrong_destination", "destination_id={}, expected {}", datagram.destination,
                  options_.self.id());
    }
    const auto entry = peers_.find(datagram.source);
    DatagramOpener* opener = entry == peers_.end() ? nullptr : entry->second.opener.get();
    if (opener != nullptr && opener->has_key(datagram.key_id)) {
      return PeerMessage{entry->first, opener->open_datagram(cipher_, datagram)};
    }
    // This is normal after a restart. The notice is no longer than the datagram that causes it.
    ++statistics_.rejected_input_count;
    send_datagram(encode_unknown_key_notice(datagram), source);
    return std::nullopt;
  }

  void handle_message(const NodeId& source, pb::Message message) {
    const auto entry = peers_.find(source);
    if (entry == peers_.end() || is_revoked(source)) return;
    Peer& peer = entry->second;
    if (emulator_.get_faults().drops_inbound && !is_exempt(peer)) return;
    if (!is_authorized(peer.role, message)) {
      ++statistics_.rejected_input_count;
      return report_warning(
          "peer_message_unauthorized",
          fmt::format("peer={}, control_field={}: expected a controller's certificate", source,
                      static_cast<int>(message.control().body_case())));
    }
    peer.last_use_time = MonotonicClock::now();
    for (const auto& stream : peer.streams) {
      if (stream && options_.redials_stalled_streams) {
        stream->handle_peer_activity(peer.last_use_time);
      }
    }
    if (message.has_revocations()) return merge_revocations(message.revocations());
    if (message.has_control()) send_missing_revocations(source, peer, message.revocation_digest());
    on_message_(source, std::move(message));
  }

  [[nodiscard]] bool is_exempt(const Peer& peer) const {
    return emulator_.get_faults().except_hosts.contains(peer.endpoint.address().to_string());
  }

  void remove_idle_state() {
    const MonotonicTime now = MonotonicClock::now();
    inbound_streams_.close_idle_connections(now, [&](const NodeId& id) {
      const auto entry = peers_.find(id);
      return entry != peers_.end() && now - entry->second.last_use_time < 2 * options_.idle_timeout;
    });
    for (auto& [id, peer] : peers_) {
      for (auto& stream : peer.streams) {
        if (stream && (stream->is_idle(now, options_.idle_timeout) || is_revoked(id))) {
          stream.reset();
        }
      }
    }
    learned_peer_count_ -= std::erase_if(peers_, [&](const auto& entry) {
      return entry.second.is_learned &&
             now - entry.second.last_use_time > 2 * options_.idle_timeout &&
             !inbound_streams_.has_connection(entry.first);
    });
    schedule_sweep();
  }

  void post_action(std::function<void()> action) {
    asio::post(environment_.io_context, [weak_self = weak_from_this(), action = std::move(action)] {
      if (const auto self = weak_self.lock()) action();
    });
  }

  void report_event(Event event) {
    post_action([this, event = std::move(event)] { on_event_(event); });
  }

  void report_handshake(const NodeId& peer) {
    if (options_.on_handshake_started)
      post_action([this, peer] { options_.on_handshake_started(peer); });
  }

  // For failures that can repeat with every message.
  void report_warning(std::string_view name, std::string detail) {
    if (!warning_throttles_[name].try_acquire(MonotonicClock::now(), kWarningInterval)) return;
    report_event({.severity = Severity::kWarning, .name = name, .detail = std::move(detail)});
  }

  security::RevocationList default_revocations_;
  const PeerTransportOptions options_;
  const MessageHandler on_message_;
  const EventHandler on_event_;
  PeerStatistics statistics_;
  InboundStreams inbound_streams_;
  const std::uint16_t port_;
  StreamEnvironment environment_;
  security::DatagramCipher cipher_;
  DatagramSocket datagram_socket_;
  std::map<NodeId, Peer, std::less<>> peers_;
  std::size_t learned_peer_count_ = 0;
  LinkEmulator emulator_;
  asio::steady_timer release_timer_;
  asio::steady_timer sweep_timer_;
  std::map<std::string_view, Throttle> warning_throttles_;
};

PeerTransport::PeerTransport(asio::io_context& io_context, PeerTransportOptions options,
                             MessageHandler on_message, EventHandler on_event)
    : implementation_(std::make_shared<Implementation>(
          io_context, std::move(options), std::move(on_message), std::move(on_event))) {
  implementation_->schedule_sweep();
}

PeerTransport::~PeerTransport() = default;

void PeerTransport::update_peer(const pb::NodeInfo& node) { implementation_->update_peer(node); }

void PeerTransport::send(const NodeId& destination, Lane lane, const pb::Message& message) {
  implementation_->send(destination, lane, message);
}

void PeerTransport::set_faults(const EmulatedFaults& faults) {
  implementation_->set_faults(faults);
}

std::uint16_t PeerTransport::get_port() const { return implementation_->get_port(); }

const security::MutualTlsContext& PeerTransport::get_credentials() const {
  return *implementation_->get_options().credentials;
}

PeerStatistics PeerTransport::get_statistics() const { return implementation_->get_statistics(); }

}  // namespace vmesh::net
