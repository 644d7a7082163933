#include "net/association_table.h"

#include <openssl/hmac.h>

#include <array>
#include <boost/asio/steady_timer.hpp>

#include "core/error.h"
#include "core/little_endian.h"
#include "link/packet.h"
#include "net/handshake_thread.h"
#include "net/peer_authorization.h"
#include "runtime/congestion.h"
#include "security/dtls_session.h"
#include "security/secret.h"

namespace vmesh::net {
namespace {

using security::DtlsSession;
using security::PacketCipher;

static_assert(kDatagramPrefixSize + PacketCipher::kOverhead + link::kBasePacketSize <=
              kBaseDatagramSize);

// Counts from a handshake's start, and for a client from its last answer.
constexpr Duration kHandshakeTimeout = 10s;
// OpenSSL's 12 retransmissions last under 5 s. If a dial ends after kMinExpiredDialAge and is then
// still answered, the round trip is too long for them, and the flights to that peer repeat later.
constexpr Duration kMinExpiredDialAge = 4s;
constexpr Duration kSlowPeerFlightDelay = 1s;
constexpr Duration kSlowPeerLifetime = 30s;
constexpr Duration kReplacedLifetime = 5s;
constexpr Duration kRefusalInterval = 250ms;
constexpr int kMaxRefusalExponent = 3;
constexpr std::size_t kMaxAssociationsPerPeer = 3;
constexpr std::size_t kMaxQueuedInputCount = 64;
// Of the bytes sent to an address that has not completed a handshake, to those from it.
constexpr std::size_t kMaxAmplification = 3;
// A key whose replacement fails is used for this many times max_packets_per_key.
constexpr std::uint64_t kKeyLimitFactor = 4;

std::string format_endpoint(const DatagramSocket::Endpoint& endpoint) {
  return fmt::format("host={}, port={}", endpoint.address().to_string(), endpoint.port());
}

}  // namespace

struct AssociationTable::Association {
  Association(boost::asio::io_context& io_context, const security::MutualTlsContext& credentials,
              DtlsSession::Side side, AssociationId association_id, Endpoint peer_endpoint)
      : id(association_id),
        is_client(side == DtlsSession::Side::kClient),
        endpoint(std::move(peer_endpoint)),
        session(std::make_unique<DtlsSession>(credentials, side, kMaxHelloSize)),
        timer(io_context) {}

  [[nodiscard]] bool is_established() const { return cipher != nullptr; }

  const AssociationId id;
  const bool is_client;
  Endpoint endpoint;
  NodeId peer_id;  // Empty for a server until it is established.
  // These three are set when it is established.
  std::unique_ptr<PacketCipher> cipher;
  security::Identity peer_identity;
  PeerState* peer_state = nullptr;
  bool is_confirmed = false;  // A packet has arrived, so the peer has finished the handshake.
  bool is_removed = false;
  const MonotonicTime start_time = MonotonicClock::now();
  MonotonicTime last_receive_time = start_time;

  // The handshake thread owns `session` and `step_input` while is_computing.
  std::unique_ptr<DtlsSession> session;  // Null once the peer needs no further flight.
  std::vector<std::string> step_input;
  bool is_computing = false;
  std::vector<std::string> input;
  std::vector<std::string> early_packets;  // They have overtaken the end of the handshake.
  HandshakePriority priority = HandshakePriority::kNew;
  bool is_answered = false;
  std::size_t send_budget = 0;  // Of a server, in bytes.
  boost::asio::steady_timer timer;
};

AssociationTable::AssociationTable(boost::asio::io_context& io_context,
                                   const PeerTransportOptions& options, PeerStatistics& statistics,
                                   Handlers handlers)
    : io_context_(io_context),
      options_(options),
      statistics_(statistics),
      handlers_(std::move(handlers)),
      cookie_key_(security::generate_secret()),
      socket_(io_context,
              {boost::asio::ip::make_address(options.bind_host),
               static_cast<std::uint16_t>(options.self.peer_port())},
              std::bind_front(&AssociationTable::handle_datagram, this), handlers_.on_input_end,
              options.traffic_class) {}

AssociationTable::~AssociationTable() {
  for (const auto& [id, association] : associations_) association->is_removed = true;
}

void AssociationTable::dial_peer(const NodeId& id, const Endpoint& endpoint, bool is_urgent) {
  Peer& peer = peers_[id];
  const bool is_new = !peer.dial;
  if (is_new) {
    const MonotonicTime now = MonotonicClock::now();
    if (now < peer.next_dial_time ||
        (!is_urgent && handlers_.get_own_estimate().get_load_delay() > kMaxDialLoadDelay &&
         !dial_budget_.try_remove_tokens(1, now))) {
      return;
    }
    peer.dial = std::make_shared<Association>(
        io_context_, *options_.credentials, DtlsSession::Side::kClient,
        load_little_endian<AssociationId>(security::generate_random_bytes(sizeof(AssociationId)),
                                          0),
        endpoint);
    peer.dial->peer_id = id;
    associations_.emplace(peer.dial->id, peer.dial);
  }
  if (is_urgent) peer.dial->priority = HandshakePriority::kUrgent;
  if (is_new) start_step(peer.dial);
}

bool AssociationTable::send_packets(const NodeId& id,
                                    const std::function<bool(std::string&)>& write_packet) {
  const auto peer = peers_.find(id);
  if (peer == peers_.end() || peer->second.associations.empty()) return false;
  const AssociationPointer association = peer->second.associations.back();
  PacketCipher& cipher = *association->cipher;
  const bool is_dropped = faults_.drops_outbound && is_isolated_from(association->endpoint);
  while (write_packet(packet_)) {
    if (is_dropped) continue;
    const std::span<char> datagram = socket_.add_datagram(
        kDatagramPrefixSize + packet_.size() + PacketCipher::kOverhead, association->endpoint);
    store_prefix(datagram.data(), DatagramType::kPacket, association->id);
    cipher.seal_packet(packet_, datagram);
    statistics_.sent_bytes += datagram.size();
  }
  if (cipher.get_sealed_count() >= options_.max_packets_per_key) {
    dial_peer(id, association->endpoint, /*is_urgent=*/false);
  }
  if (cipher.get_sealed_count() >= kKeyLimitFactor * options_.max_packets_per_key) {
    remove_association(association);
  }
  return true;
}

void AssociationTable::remove_peer(const NodeId& id) {
  const auto entry = peers_.extract(id);
  if (!entry) return;
  for (const auto& association : entry.mapped().associations) remove_association(association);
  if (entry.mapped().dial) remove_association(entry.mapped().dial);
}

void AssociationTable::remove_expired_associations(MonotonicTime now) {
  std::vector<AssociationPointer> expired;
  for (const auto& [id, association] : associations_) {
    const MonotonicTime time = association->last_receive_time;
    if (association->is_established()
            ? peers_.at(association->peer_id).associations.back()->last_receive_time - time >
                  kReplacedLifetime
            : !association->is_computing && now - time > kHandshakeTimeout) {
      expired.push_back(association);
    }
  }
  for (const AssociationPointer& association : expired) remove_association(association);
  std::erase_if(expired_dials_,
                [&](const auto& entry) { return now - entry.second.end_time > kHandshakeTimeout; });
}

void AssociationTable::handle_datagram(std::string_view bytes, const Endpoint& source,
                                       MonotonicTime arrival_time) {
  statistics_.received_bytes += bytes.size();
  if (faults_.drops_inbound && is_isolated_from(source)) return;
  PeerDatagram datagram;
  try {
    datagram = parse_datagram(bytes);
  } catch (const Error& error) {
    return reject_input("peer_datagram_rejected", source, error.what());
  }
  const auto entry = associations_.find(datagram.association_id);
  if (entry == associations_.end()) {
    if (datagram.type == DatagramType::kHello) return accept_hello(datagram, source);
    record_late_answer(datagram.association_id, arrival_time);
    if (datagram.type == DatagramType::kReset) return;
    // This is normal after a restart. The reply is no longer than the datagram that causes it.
    ++statistics_.rejected_input_count;
    return send_datagram({DatagramType::kReset, datagram.association_id}, source);
  }
  if (datagram.type == DatagramType::kPacket) {
    return open_packet(*entry->second, bytes, source, arrival_time);
  }
  const AssociationPointer association = entry->second;
  if (datagram.type == DatagramType::kReset) return fail_association(association, {});
  if (association->is_established()) return handle_late_records(association, datagram.records);
  association->send_budget += kMaxAmplification * bytes.size();
  handle_handshake_input(association, datagram.records);
}

void AssociationTable::record_late_answer(AssociationId id, MonotonicTime arrival_time) {
  const auto dial = expired_dials_.find(id);
  if (dial == expired_dials_.end()) return;
  const auto peer = peers_.find(dial->second.peer_id);
  if (peer != peers_.end()) peer->second.late_answer_time = arrival_time;
}

void AssociationTable::accept_hello(const PeerDatagram& hello, const Endpoint& source) {
  const auto sequence = DtlsSession::find_hello_sequence(hello.records);
  if (!sequence) return reject_input("peer_datagram_rejected", source, "expected a ClientHello");
  if (associations_.size() >= kMaxAssociationCount || pending_ids_.size() >= kMaxPendingCount ||
      pending_ids_.count(source.address()) >= kMaxPendingCountPerHost) {
    return reject_input(
        "peer_connection_rejected", source,
        fmt::format("too_many_connections: the limits are {} in all, {} in a "
                    "handshake, and {} in a handshake per host",
                    kMaxAssociationCount, kMaxPendingCount, kMaxPendingCountPerHost));
  }
  const auto association = std::make_shared<Association>(
      io_context_, *options_.credentials, DtlsSession::Side::kServer, hello.association_id, source);
  association->send_budget = kMaxAmplification * kBaseDatagramSize;
  // A cookie costs a round trip, so it is required only when handshakes accumulate.
  if (*sequence == 0 && pending_ids_.size() < kMaxPendingCountWithoutCookie) {
    association->input.emplace_back(hello.records);
  } else if (!association->session->verify_cookie(hello.records,
                                                  compute_cookie(association->id, source))) {
    return send_handshake_output(*association);
  }
  associations_.emplace(association->id, association);
  pending_ids_.emplace(source.address(), association->id);
  send_datagram({DatagramType::kRecords, association->id}, source);
  start_step(association);
}

std::string AssociationTable::compute_cookie(AssociationId id, const Endpoint& source) const {
  const std::string text = fmt::format("{}, id={}", format_endpoint(source), id);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (HMAC(EVP_sha256(), cookie_key_.data(), static_cast<int>(cookie_key_.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(),
           nullptr) == nullptr) {
    throw std::bad_alloc();
  }
  return {digest.begin(), digest.end()};
}

void AssociationTable::handle_handshake_input(const AssociationPointer& association,
                                              std::string_view records) {
  if (association->is_client && !std::exchange(association->is_answered, true) &&
      // A later handshake follows a restart or an outage, which is no reason to wait longer.
      !std::exchange(peers_.at(association->peer_id).has_answered, true) &&
      options_.on_handshake_started) {
    options_.on_handshake_started(association->peer_id);
  }
  if (records.empty() || records.size() > kBaseDatagramSize || association->is_removed ||
      association->input.size() >= kMaxQueuedInputCount) {
    return;
  }
  if (association->is_client) association->last_receive_time = MonotonicClock::now();
  association->input.emplace_back(records);
  association->priority = std::min(association->priority, HandshakePriority::kStarted);
  start_step(association);
}

void AssociationTable::start_step(const AssociationPointer& association) {
  if (std::exchange(association->is_computing, true)) return;
  association->step_input = std::exchange(association->input, {});
  const auto compute = [association] {
    DtlsSession& session = *association->session;
    std::vector<std::string>& input = association->step_input;
    if (input.empty()) session.continue_handshake({});
    while (!input.empty() && !session.is_established() && session.get_error().empty()) {
      session.continue_handshake(input.front());
      input.erase(input.begin());
    }
  };
  queue_handshake_step(io_context_.get_executor(), association->priority, compute,
                       [this, association] {
                         if (!association->is_removed) finish_step(association);
                       });
}

void AssociationTable::finish_step(const AssociationPointer& association) {
  association->is_computing = false;
  DtlsSession& session = *association->session;
  if (association->is_client && !association->is_answered && session.has_timed_out()) {
    handlers_.on_warning("peer_unreachable",
                         fmt::format("peer={}, {}: no answer to a handshake", association->peer_id,
                                     format_endpoint(association->endpoint)));
    return remove_association(association);
  }
  send_handshake_output(*association);
  if (!session.get_error().empty()) {
    return fail_association(association, "tls_failed: " + session.get_error());
  }
  if (session.is_established()) return establish_association(association);
  if (!association->input.empty()) return start_step(association);
  if (!association->is_client) return;
  const bool is_peer_slow =
      MonotonicClock::now() < peers_.at(association->peer_id).late_answer_time + kSlowPeerLifetime;
  association->timer.expires_after(
      session.get_retransmission_timeout() +
      std::max(get_congestion_grace(handlers_.get_own_estimate().congestion_delay),
               is_peer_slow ? kSlowPeerFlightDelay : Duration::zero()));
  association->timer.async_wait(
      [this, weak_association = std::weak_ptr(association)](boost::system::error_code error) {
        const AssociationPointer live = weak_association.lock();
        if (!error && live && !live->is_removed && !live->is_established()) start_step(live);
      });
}

void AssociationTable::establish_association(const AssociationPointer& association) {
  const security::Identity& identity = association->peer_identity =
      association->session->get_peer_identity();
  if (association->is_client && identity.id != association->peer_id) {
    return fail_association(association,
                            "wrong_identity: the certificate has " + format_identity(identity));
  }
  if (!is_peer_role(identity.role)) {
    return fail_association(
        association,
        fmt::format("wrong_role: {}, expected a node or a controller", format_identity(identity)));
  }
  if (options_.revocations->contains(identity.id)) {
    return fail_association(association, "revoked: " + format_identity(identity));
  }
  end_handshake(*association);
  association->cipher = association->session->take_cipher();
  association->peer_id = identity.id;
  association->last_receive_time = MonotonicClock::now();
  ++statistics_.handshake_count;
  Peer& peer = peers_[identity.id];
  peer.late_answer_time = kDistantPast;
  peer.associations.push_back(association);
  if (peer.associations.size() > kMaxAssociationsPerPeer) {
    remove_association(peer.associations.front());
  }
  association->peer_state =
      &handlers_.on_change(identity.id, association->endpoint, /*has_lost_packets=*/false);
  association->step_input = {};
  association->input = {};
  // The server has sent the last flight, and keeps its session to repeat it.
  if (association->is_client) association->session.reset();
  for (const std::string& datagram : std::exchange(association->early_packets, {})) {
    open_packet(*association, datagram, association->endpoint, MonotonicClock::now());
  }
}

void AssociationTable::handle_late_records(const AssociationPointer& association,
                                           std::string_view records) {
  ++statistics_.rejected_input_count;
  if (!association->session) return;
  association->session->handle_late_records(records);
  send_handshake_output(*association);
  if (const std::string& error = association->session->get_error(); !error.empty()) {
    fail_association(association, "tls_failed: " + error);
  }
}

void AssociationTable::open_packet(Association& association, std::string_view datagram,
                                   const Endpoint& source, MonotonicTime arrival_time) {
  if (association.is_removed) return;
  if (!association.is_established()) {
    if (association.is_client && datagram.size() <= kBaseDatagramSize &&
        association.early_packets.size() < kMaxQueuedInputCount) {
      association.early_packets.emplace_back(datagram);
    }
    return;
  }
  std::array<char, link::kLargePacketSize> buffer;  // NOLINT(*-member-init)
  const auto packet = association.cipher->open_packet(datagram, kDatagramPrefixSize, buffer);
  if (!packet) {
    ++statistics_.rejected_input_count;
    return;
  }
  association.last_receive_time = arrival_time;
  if (!std::exchange(association.is_confirmed, true)) {
    association.session.reset();
    if (association.is_client) peers_.at(association.peer_id).refusal_count = 0;
  }
  if (!association.is_client) association.endpoint = source;  // A NAT may have changed it.
  handlers_.on_packet(*association.peer_state, association.peer_identity, *packet, arrival_time);
}

// An empty `cause` stands for a reset.
void AssociationTable::fail_association(const AssociationPointer& association,
                                        std::string_view cause) {
  const NodeId& id = association->peer_id;
  if (!association->is_client && !cause.empty()) {
    reject_input("peer_connection_rejected", association->endpoint, cause);
  }
  if (id.empty()) return remove_association(association);
  Peer& peer = peers_.at(id);
  const bool was_in_use = !peer.associations.empty() && peer.associations.back() == association;
  // One failure may be a restart. More are probably a refusal, and each costs both sides CPU time.
  if (association->is_client && !association->is_confirmed && peer.refusal_count++ > 0) {
    peer.next_dial_time =
        MonotonicClock::now() +
        kRefusalInterval * (1 << std::min(peer.refusal_count - 2, kMaxRefusalExponent));
    handlers_.on_warning(
        "peer_handshake_failed",
        fmt::format("peer={}: {}", id, cause.empty() ? "the peer refused this process" : cause));
  }
  remove_association(association);
  handlers_.on_change(id, association->endpoint, was_in_use);
}

void AssociationTable::remove_association(const AssociationPointer& entry) {
  // `entry` may be the pointer that this erases.
  const AssociationPointer association = entry;  // NOLINT(performance-unnecessary-copy-*)
  if (!association->is_established()) {
    end_handshake(*association);
    const MonotonicTime now = MonotonicClock::now();
    if (association->is_client && now - association->start_time >= kMinExpiredDialAge) {
      expired_dials_[association->id] = {association->peer_id, now};
    }
  }
  association->is_removed = true;
  associations_.erase(association->id);
  const auto peer = peers_.find(association->peer_id);
  if (peer != peers_.end()) std::erase(peer->second.associations, association);
}

void AssociationTable::end_handshake(const Association& association) {
  if (!association.is_client) {
    const auto [first, last] = pending_ids_.equal_range(association.endpoint.address());
    pending_ids_.erase(std::find_if(
        first, last, [&](const auto& entry) { return entry.second == association.id; }));
  } else if (const auto peer = peers_.find(association.peer_id); peer != peers_.end()) {
    peer->second.dial.reset();
  }
}

void AssociationTable::send_handshake_output(Association& association) {
  for (const std::string& records : association.session->take_datagrams()) {
    if (!association.is_client && !association.session->is_established()) {
      if (kDatagramPrefixSize + records.size() > association.send_budget) return;
      association.send_budget -= kDatagramPrefixSize + records.size();
    }
    const bool is_hello = DtlsSession::find_hello_sequence(records).has_value();
    send_datagram(
        {is_hello ? DatagramType::kHello : DatagramType::kRecords, association.id, records},
        association.endpoint);
  }
}

void AssociationTable::send_datagram(const PeerDatagram& datagram, const Endpoint& destination) {
  if (faults_.drops_outbound && is_isolated_from(destination)) return;
  std::string bytes;
  encode_datagram(datagram, bytes);
  statistics_.sent_bytes += bytes.size();
  socket_.queue_datagram(bytes, destination);
  socket_.flush_datagrams();
}

void AssociationTable::reject_input(std::string_view event_name, const Endpoint& source,
                                    std::string_view cause) {
  ++statistics_.rejected_input_count;
  handlers_.on_warning(event_name, fmt::format("{}: {}", format_endpoint(source), cause));
}

bool AssociationTable::is_isolated_from(const Endpoint& endpoint) const {
  return !faults_.except_hosts.contains(endpoint.address().to_string());
}

}  // namespace vmesh::net
