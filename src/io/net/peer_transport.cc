#include "net/peer_transport.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <numeric>
#include <set>
#include <unordered_map>

#include "core/error.h"
#include "link/inbox.h"
#include "link/link.h"
#include "net/association_table.h"
#include "net/peer_authorization.h"
#include "runtime/payload_field.h"
#include "system/deadline_timer.h"
#include "system/system.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using Endpoint = AssociationTable::Endpoint;

constexpr Duration kMaxSweepInterval = 2s;
constexpr Duration kWarningInterval = 1s;
constexpr Duration kRevocationInterval = 500ms;
constexpr Duration kDialInterval = 250ms;
// The event loop reads its sockets, and so handles heartbeats, between slices of other messages.
constexpr Duration kDeliverySlice = 1ms;
constexpr Duration kMaxDeliverySlice = 25ms;

PeerTransportOptions apply_defaults(PeerTransportOptions options,
                                    security::RevocationList& default_revocations) {
  if (options.revocations == nullptr) options.revocations = &default_revocations;
  if (options.bind_host.empty()) options.bind_host = options.self.host();
  return options;
}

}  // namespace

struct PeerState {
  NodeId id;
  Endpoint endpoint;
  bool is_learned = true;            // Known only from its own traffic, and forgotten when idle.
  bool is_local = false;             // In the cabinet of this process.
  bool is_urgent = false;            // It has exchanged leases or logs with this process.
  std::unique_ptr<link::Link> link;  // Null while idle.
  MonotonicTime last_use_time = kDistantPast;
  MonotonicTime wake_time = MonotonicTime::max();  // Its entry in wake_times_.
  bool needs_flush = false;
  std::size_t queued_bytes = 0;  // Its share of PeerStatistics::queued_bytes.
  Throttle revocation_throttle;
};

class PeerTransport::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(asio::io_context& io_context, PeerTransportOptions options,
                 MessageHandler on_message, EventHandler on_event)
      : io_context_(io_context),
        options_(apply_defaults(std::move(options), default_revocations_)),
        on_message_(std::move(on_message)),
        on_event_(std::move(on_event)),
        associations_(io_context, options_, statistics_,
                      {std::bind_front(&Implementation::handle_association_change, this),
                       std::bind_front(&Implementation::handle_packet, this),
                       std::bind_front(&Implementation::handle_input_end, this),
                       std::bind_front(&Implementation::report_warning, this),
                       [this] { return link_group_.get_estimate(MonotonicClock::now()); }}),
        wake_timer_(io_context, std::bind_front(&Implementation::wake_links, this)),
        sweep_timer_(io_context) {}

  void update_peer(const pb::NodeInfo& node) {
    boost::system::error_code error;
    const auto address = asio::ip::make_address(node.host(), error);
    if (error || node.peer_port() == 0 || node.peer_port() > UINT16_MAX) {
      report_warning("peer_address_invalid", fmt::format("peer={}, host={}, peer_port={}",
                                                         node.id(), node.host(), node.peer_port()));
      return;
    }
    const Endpoint endpoint(address, static_cast<std::uint16_t>(node.peer_port()));
    PeerState& peer = find_or_add_peer(node.id(), endpoint);
    peer.is_local = !node.cabinet().empty() && node.cabinet() == options_.self.cabinet();
    const bool was_learned = std::exchange(peer.is_learned, false);
    if (std::exchange(peer.endpoint, endpoint) == endpoint || was_learned) return;
    associations_.remove_peer(peer.id);
    handle_association_change(peer.id, endpoint, /*has_lost_packets=*/true);
  }

  void send(SendMessage effect) {
    if (effect.destination == options_.self.id()) {
      inline_payload(effect);
      post_action([this, message = std::move(effect.message)]() mutable {
        on_message_(options_.self.id(), std::move(message));
      });
    } else if (!is_revoked(effect.destination) &&
               (effect.message.has_control() || admit_node(effect.destination))) {
      queue_message(std::move(effect));
    }
  }

  void queue_message(SendMessage effect) {
    const NodeId destination = std::move(effect.destination);
    pb::Message& envelope = effect.message;
    if (envelope.has_control()) envelope.set_revocation_digest(options_.revocations->get_digest());
    const MessageKind kind = get_message_kind(envelope);
    // Status queries concern no lease.
    const bool is_urgent = envelope.has_log() && !envelope.log().has_status_request() &&
                           !envelope.log().has_status_reply();
    link::OutgoingMessage message = link::encode_message(std::move(effect));
    const Lane lane = message.lane;
    const std::size_t size = message.get_size();
    const std::size_t max_size = link::get_max_message_size(lane);
    const auto entry = peers_.find(destination);
    if (entry == peers_.end() || size > max_size) {
      ++statistics_.dropped_message_count;
      report_warning(size > max_size ? "peer_message_too_large" : "peer_unknown",
                     fmt::format("peer={}, size={}, max_size={}", destination, size, max_size));
      return;
    }
    PeerState& peer = entry->second;
    ++statistics_.sent_message_counts[kind];
    peer.is_urgent |= is_urgent;
    const MonotonicTime now = MonotonicClock::now();
    schedule_turn();
    if (!use_link(peer, now).queue_message(std::move(message), now) && lane != Lane::kDatagram) {
      report_warning("peer_queue_full", fmt::format("peer={}, queued_bytes={}", destination,
                                                    peer.link->get_queued_bytes()));
    }
  }

  void confirm_revocations() { bootstrap_.confirm_list(); }
  void set_faults(const EmulatedFaults& faults) { associations_.set_faults(faults); }
  [[nodiscard]] std::uint16_t get_port() const { return associations_.get_port(); }
  [[nodiscard]] const PeerTransportOptions& get_options() const { return options_; }

  [[nodiscard]] PeerStatistics get_statistics() const {
    PeerStatistics statistics = statistics_;
    statistics.sent_packet_counts = link_group_.statistics.sent_packet_counts;
    statistics.sent_packet_count =
        std::reduce(statistics.sent_packet_counts.begin(), statistics.sent_packet_counts.end());
    statistics.lost_packet_count = link_group_.statistics.lost_packet_count;
    statistics.dropped_message_count += link_group_.statistics.dropped_message_count;
    statistics.connection_count = associations_.get_association_count();
    return statistics;
  }

  [[nodiscard]] LinkEstimate get_link(const NodeId& id, MonotonicTime now) const {
    const auto entry = peers_.find(id);
    if (entry != peers_.end() && entry->second.link) return entry->second.link->get_estimate(now);
    return link_group_.get_estimate(now);
  }

  [[nodiscard]] std::vector<LinkStatus> list_links() const {
    std::vector<LinkStatus> links;
    for (const auto& [id, peer] : peers_) {
      if (peer.link && peer.is_urgent)
        links.push_back({id, get_link(id, MonotonicClock::now()), peer.link->get_send_rate()});
    }
    return links;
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

  // Returns false while it is unknown whether `id` is revoked. Between nodes, a probe requests the
  // receiver's revocations.
  bool admit_node(const NodeId& id) {
    if (bootstrap_.start_request(id)) {
      pb::Message request;
      request.mutable_control()->mutable_probe();
      queue_message({id, Lane::kDatagram, std::move(request)});
    }
    return bootstrap_.can_check_node(id);
  }

  [[nodiscard]] bool is_controller() const {
    return options_.credentials->get_identity().role == security::Role::kController;
  }

  PeerState& find_or_add_peer(const NodeId& id, const Endpoint& endpoint) {
    const auto [entry, is_new] = peers_.try_emplace(id);
    if (is_new) entry->second = {.id = id, .endpoint = endpoint};
    return entry->second;
  }

  // Returns the peer's link, which the next turn flushes.
  link::Link& use_link(PeerState& peer, MonotonicTime now) {
    if (!peer.link) {
      peer.link =
          std::make_unique<link::Link>(static_cast<link::LinkId>(generate_seed()), link_group_);
    }
    peer.link->set_local(peer.is_local);
    peer.last_use_time = now;
    queue_flush(peer);
    return *peer.link;
  }

  void schedule_turn() {
    if (is_in_turn_ || std::exchange(is_turn_scheduled_, true)) return;
    post_action([this] {
      is_turn_scheduled_ = false;
      run_turn();
    });
  }

  // A scheduled turn follows the input of the other sockets.
  void handle_input_end() {
    is_in_turn_ = false;
    if (!is_turn_scheduled_) run_turn();
  }

  void run_turn() {
    is_in_turn_ = true;
    if (!inbox_.is_empty()) deliver_messages();
    is_in_turn_ = false;
    flush_links();
    if (!inbox_.is_empty()) schedule_turn();
  }

  void deliver_messages() {
    const MonotonicTime start_time = MonotonicClock::now();
    // With a backlog, longer slices send more replies per packet, and leave less time to new input.
    const Duration slice =
        std::clamp(inbox_.get_wait(start_time) / 4, kDeliverySlice, kMaxDeliverySlice);
    for (MonotonicTime now = start_time; now - start_time < slice; now = MonotonicClock::now()) {
      auto message = inbox_.pop_message(now);
      if (!message) return;
      handle_message(message->source, std::move(message->bytes), message->arrival_time);
    }
  }

  void queue_flush(PeerState& peer) {
    if (!std::exchange(peer.needs_flush, true)) flush_queue_.push_back(&peer);
  }

  void flush_links() {
    for (PeerState* peer : flush_queue_) flush_link(*peer);
    flush_queue_.clear();
    associations_.flush_datagrams();
    wake_timer_.set_deadline(wake_times_.empty() ? MonotonicTime::max()
                                                 : wake_times_.begin()->first);
  }

  void flush_link(PeerState& peer) {
    peer.needs_flush = false;
    link::Link& link = *peer.link;
    const MonotonicTime now = MonotonicClock::now();
    MonotonicTime wake_time = MonotonicTime::max();
    if (is_revoked(peer.id)) return;
    if (associations_.send_packets(
            peer.id, [&](std::string& packet) { return link.write_packet(packet, now); })) {
      wake_time = link.get_deadline();
    } else if (link.expire_messages(now); link.has_messages()) {
      associations_.dial_peer(peer.id, peer.endpoint, peer.is_urgent);
      wake_time = now + kDialInterval;
    }
    set_queued_bytes(peer, link.get_queued_bytes());
    set_wake_time(peer, wake_time);
  }

  void set_queued_bytes(PeerState& peer, std::size_t size) {
    statistics_.queued_bytes += size - std::exchange(peer.queued_bytes, size);
  }

  void set_wake_time(PeerState& peer, MonotonicTime time) {
    if (time == peer.wake_time) return;
    wake_times_.erase({std::exchange(peer.wake_time, time), &peer});
    if (time != MonotonicTime::max()) wake_times_.emplace(time, &peer);
  }

  void wake_links() {
    const MonotonicTime now = MonotonicClock::now();
    while (!wake_times_.empty() && wake_times_.begin()->first <= now) {
      PeerState& peer = *wake_times_.begin()->second;
      set_wake_time(peer, MonotonicTime::max());
      queue_flush(peer);
    }
    flush_links();
  }

  PeerState& handle_association_change(const NodeId& id, const Endpoint& endpoint,
                                       bool has_lost_packets) {
    PeerState& peer = find_or_add_peer(id, endpoint);
    if (peer.is_learned) peer.endpoint = endpoint;
    link::Link& link = use_link(peer, MonotonicClock::now());
    if (has_lost_packets) link.abandon_packets();
    schedule_turn();
    return peer;
  }

  void handle_packet(PeerState& peer, const security::Identity& source, std::string_view packet,
                     MonotonicTime arrival_time) {
    if (!peer.needs_flush && is_revoked(peer.id)) return;
    is_in_turn_ = true;  // Until the end of the input.
    try {
      use_link(peer, arrival_time).handle_packet(packet, arrival_time, received_messages_);
    } catch (const Error& error) {
      reject_input("peer_datagram_rejected", source, error.what());
    }
    if (received_messages_.empty()) return;
    // A handler may remove the association, which owns `source`.
    const security::Identity identity = source;  // NOLINT(performance-unnecessary-copy-*)
    for (link::IncomingMessage& message : received_messages_) {
      if (message.lane == Lane::kDatagram) {
        handle_message(identity, std::move(message.bytes), arrival_time);
      } else {
        inbox_.push_message(message.message_class,
                            {identity, std::move(message.bytes), arrival_time});
      }
    }
    received_messages_.clear();
  }

  void handle_message(const security::Identity& source, std::string bytes,
                      MonotonicTime arrival_time) {
    const MonotonicTime now = MonotonicClock::now();
    // A datagram overtakes the inbox, so its own wait understates the delay.
    link_group_.processing_delay.record_wait(std::max(now - arrival_time, inbox_.get_wait(now)),
                                             now);
    const auto peer = peers_.find(source.id);
    if (peer == peers_.end() || is_revoked(source.id)) return;
    pb::Message message;
    try {
      message = link::decode_message(std::move(bytes));
    } catch (const Error& error) {
      return reject_input("peer_datagram_rejected", source, error.what());
    }
    if (source.role == security::Role::kController) {
      if (bootstrap_.handle_controller_message(message) && options_.on_revocations_confirmed) {
        options_.on_revocations_confirmed();
      }
    } else if (!is_controller() && !filter_node_message(peer->second, message)) {
      return;
    }
    if (!is_authorized(source.role, message)) {
      return reject_input("peer_message_unauthorized", source,
                          fmt::format("control_field={} needs a controller's certificate",
                                      static_cast<int>(message.control().body_case())));
    }
    if (message.has_revocations()) return merge_revocations(message.revocations());
    if (message.has_control()) send_missing_revocations(peer->second, message.revocation_digest());
    on_message_(source.id, std::move(message));
  }

  // For a message between two nodes. Returns false if it is consumed or dropped.
  bool filter_node_message(PeerState& peer, const pb::Message& message) {
    if (message.has_revocations()) {
      return !bootstrap_.handle_node_list(peer.id, message.revocations());
    }
    if (!message.control().has_probe()) return admit_node(peer.id);
    if (bootstrap_.has_list()) send_revocations(peer);
    return false;
  }

  // Nodes report and controllers exchange summaries every second, so a lost list is sent again.
  void send_missing_revocations(PeerState& peer, std::uint64_t peer_digest) {
    const security::RevocationList& revocations = *options_.revocations;
    if (peer_digest != revocations.get_digest() && !revocations.get_ids().empty() &&
        is_controller()) {
      send_revocations(peer);
    }
  }

  void send_revocations(PeerState& peer) {
    if (!peer.revocation_throttle.try_acquire(peer.last_use_time, kRevocationInterval)) return;
    const security::RevocationList::IdSet& ids = options_.revocations->get_ids();
    pb::Message message;
    message.mutable_revocations()->mutable_ids()->Add(ids.begin(), ids.end());
    queue_message({peer.id, Lane::kStream, std::move(message)});
  }

  void merge_revocations(const pb::Revocations& revocations) {
    try {
      for (const std::string& id : revocations.ids()) options_.revocations->add_id(id);
    } catch (const Error& error) {
      report_warning("revocations_rejected", error.what());
    }
  }

  void remove_idle_state() {
    flush_links();  // Empties flush_queue_, which refers to peers.
    const MonotonicTime now = MonotonicClock::now();
    associations_.remove_expired_associations(now);
    for (auto& [id, peer] : peers_) {
      if (!peer.link) continue;
      if (is_revoked(id) ||
          (now - peer.last_use_time > options_.idle_timeout && !peer.link->has_messages())) {
        associations_.remove_peer(id);
        set_queued_bytes(peer, 0);
        set_wake_time(peer, MonotonicTime::max());
        peer.link.reset();
      }
    }
    std::erase_if(peers_,
                  [](const auto& entry) { return entry.second.is_learned && !entry.second.link; });
    schedule_sweep();
  }

  void post_action(std::function<void()> action) {
    asio::post(io_context_, [weak_self = weak_from_this(), action = std::move(action)] {
      if (const auto self = weak_self.lock()) action();
    });
  }

  void reject_input(std::string_view event_name, const security::Identity& source,
                    std::string_view cause) {
    ++statistics_.rejected_input_count;
    report_warning(event_name, fmt::format("peer={}: {}", source.id, cause));
  }

  // For failures that can repeat with every message.
  void report_warning(std::string_view name, std::string detail) {
    if (!warning_throttles_[name].try_acquire(MonotonicClock::now(), kWarningInterval)) return;
    post_action([this, name, detail = std::move(detail)] {
      on_event_({.severity = Severity::kWarning, .name = name, .detail = detail});
    });
  }

  asio::io_context& io_context_;
  security::RevocationList default_revocations_;
  const PeerTransportOptions options_;
  RevocationBootstrap bootstrap_{*options_.revocations, options_.revocation_state};
  const MessageHandler on_message_;
  const EventHandler on_event_;
  PeerStatistics statistics_;
  link::LinkGroup link_group_;
  // Learned peers are bounded by AssociationTable::kMaxAssociationCount.
  std::unordered_map<NodeId, PeerState> peers_;
  AssociationTable associations_;
  link::Inbox<security::Identity> inbox_{link_group_};
  std::vector<link::IncomingMessage> received_messages_;  // Scratch space.
  bool is_in_turn_ = false;                               // A flush follows in the current handler.
  bool is_turn_scheduled_ = false;
  std::vector<PeerState*> flush_queue_;
  std::set<std::pair<MonotonicTime, PeerState*>> wake_times_;
  DeadlineTimer wake_timer_;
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

void PeerTransport::send(SendMessage effect) { implementation_->send(std::move(effect)); }

void PeerTransport::confirm_revocations() { implementation_->confirm_revocations(); }

void PeerTransport::set_faults(const EmulatedFaults& faults) {
  implementation_->set_faults(faults);
}

std::uint16_t PeerTransport::get_port() const { return implementation_->get_port(); }

const security::MutualTlsContext& PeerTransport::get_credentials() const {
  return *implementation_->get_options().credentials;
}

PeerStatistics PeerTransport::get_statistics() const { return implementation_->get_statistics(); }

LinkEstimate PeerTransport::get_link(const NodeId& peer, MonotonicTime now) const {
  return implementation_->get_link(peer, now);
}

std::vector<LinkStatus> PeerTransport::list_links() const { return implementation_->list_links(); }

}  // namespace vmesh::net
