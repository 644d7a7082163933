#include "node/node_core.h"

#include <algorithm>

#include "control/agent.h"
#include "core/channel.h"
#include "core/ingest_protocol.h"
#include "core/overloaded.h"
#include "delivery/delivery_service.h"
#include "ingest/ingest_service.h"
#include "log/replica_service.h"
#include "node/channel_status.h"
#include "node/config_exchange.h"
#include "node/drain_monitor.h"
#include "node/isolation_monitor.h"
#include "runtime/busy_tick.h"
#include "runtime/payload_field.h"
#include "transcode/transcode_service.h"

namespace vmesh::node {
namespace {

constexpr Duration kMinTickInterval = 1ms;
constexpr Duration kIdleTickInterval = 250ms;
constexpr Duration kDirectoryReleaseInterval = 5s;

// True if a tick may have to continue what the input starts in a log. The inputs of a steady
// broadcast need none: their handlers request a tick when something is amiss.
bool needs_tick(const pb::Message& message) {
  switch (message.log().body_case()) {
    case pb::LogMessage::kHeartbeat:
    case pb::LogMessage::kHeartbeatReply:
    case pb::LogMessage::kAppendRequest:
    case pb::LogMessage::kAppendReply:
    case pb::LogMessage::kSyncNotice:
    case pb::LogMessage::kReadRequest:
    case pb::LogMessage::kReadReply:
    case pb::LogMessage::kPeerStatus:
    case pb::LogMessage::kStandbyCheckpoint:
    case pb::LogMessage::kStandbyStatus:
      return false;
    default:
      return !message.has_delivery();
  }
}

bool needs_tick(const Input& input) {
  return std::visit(
      Overloaded{[](const PeerMessage& peer) { return needs_tick(peer.message); },
                 [](const IngestMessage& message) { return message.type != ingest::kFrame; },
                 [](const IngestClosed&) { return true; }, [](const WalFailed&) { return true; },
                 [](const auto&) { return false; }},
      input);
}

}  // namespace

// Owns the state machines, and routes each input to the one that it concerns.
class NodeCore::Services {
 public:
  Services(Settings settings, const RecoveredState& recovered, std::uint64_t seed,
           MonotonicTime now)
      : context_(std::move(settings), seed, now),
        agent_(context_, recovered.directory, [this] { return create_report(); }),
        replicas_(context_, recovered),
        next_heartbeat_time_(now) {
    for (const pb::NodeInfo& controller : context_.get_settings().controllers) {
      context_.emit(UpdatePeer{controller});
    }
  }

  std::vector<Effect> handle(Input input, MonotonicTime now) {
    context_.set_time(now);
    apply_directory_changes();
    is_tick_needed_ |= needs_tick(input);
    dispatch(std::move(input));
    std::vector<Effect> effects;
    // Messages to this node are handled here, and may cause further effects.
    while (true) {
      apply_directory_changes();
      std::vector<Effect> batch = context_.take_effects();
      if (batch.empty()) return effects;
      for (Effect& effect : batch) {
        auto* send = std::get_if<SendMessage>(&effect);
        if (send != nullptr && send->destination == context_.get_node_id()) {
          inline_payload(*send);
          is_tick_needed_ |= needs_tick(send->message);
          handle_message(send->destination, std::move(send->message));
          continue;
        }
        const auto* event = std::get_if<Event>(&effect);
        if (event != nullptr && event->name == "replica_active") agent_.request_report();
        effects.push_back(std::move(effect));
      }
    }
  }

  [[nodiscard]] MonotonicTime get_next_tick_time() const {
    const bool has_logs = replicas_.is_busy() || transcoders_.is_busy() || ingest_.is_busy();
    const bool is_busy =
        (has_logs && is_tick_needed_) || channel_status_.is_busy() || context_.is_stopping();
    MonotonicTime time = std::min(context_.get_tick_request(),
                                  tick_time_ + (is_busy ? kBusyTickInterval : kIdleTickInterval));
    if (delivery_.is_busy()) time = std::min(time, tick_time_ + kBusyTickInterval);
    if (has_logs) time = std::min(time, next_heartbeat_time_);
    return std::max({time, tick_time_ + min_tick_interval_, context_.get_time()});
  }

  void set_link_source(LinkEstimateSource source) { context_.set_link_source(std::move(source)); }

  [[nodiscard]] bool is_ready() const { return agent_.is_registered(); }
  [[nodiscard]] bool has_controller() const { return agent_.has_controller(); }
  [[nodiscard]] bool can_exit() const { return drain_.can_exit(); }
  [[nodiscard]] const Statistics& get_statistics() const { return context_.get_statistics(); }
  [[nodiscard]] const Directory& get_directory() const { return context_.get_directory(); }
  [[nodiscard]] const log::ReplicaService& get_replicas() const { return replicas_; }
  [[nodiscard]] const delivery::DeliveryService& get_delivery() const { return delivery_; }

  [[nodiscard]] std::optional<Error> find_readiness_error() const {
    if (!is_ready()) return Error("not_ready", "the process has not joined the cluster");
    if (context_.is_draining()) return Error("draining", "the node is drained or stopping");
    if (isolation_.is_isolated()) {
      return Error("isolated",
                   "most cabinets do not answer: the node is cut off, or its id is revoked");
    }
    if (const std::optional<ChannelId> channel_id = replicas_.find_reconciling_channel()) {
      return Error("reconciling", "the replica of channel_id={:016x} waits for its peers",
                   *channel_id);
    }
    return std::nullopt;
  }

  [[nodiscard]] pb::NodeReport create_report() const {
    pb::NodeReport report;
    replicas_.fill_report(report);
    transcoders_.fill_report(report);
    delivery_.fill_report(report);
    report.set_process_token(context_.get_process_token());
    report.set_drained(drain_.is_drained());
    return report;
  }

 private:
  void dispatch(Input input) {
    std::visit(
        Overloaded{
            [&](Tick&) { handle_tick(); },
            [&](PeerMessage& peer) {
              context_.update_saturation();
              handle_message(peer.source, std::move(peer.message));
            },
            [&](PeerHandshakeStarted& started) {
              context_.record_handshake(started.peer);
              agent_.handle_handshake(started.peer);
            },
            [&](WalSynced& synced) { replicas_.get_wal().handle_synced(synced); },
            [&](WalFailed& failed) { replicas_.get_wal().handle_failed(failed); },
            [&](SegmentStored& stored) { replicas_.handle_segment_stored(stored); },
            [&](SegmentLoaded& loaded) { replicas_.handle_segment_loaded(loaded); },
            [&](DirectorySaved& saved) { agent_.handle_directory_saved(saved); },
            [&](EncoderFinished& result) { transcoders_.handle_encoder_result(std::move(result)); },
            [&](IngestMessage& message) { ingest_.handle_client_message(std::move(message)); },
            [&](IngestClosed& closed) { ingest_.handle_disconnect(closed.connection_id); },
            [&](PassphraseRequest& request) { ingest_.handle_passphrase_request(request); },
            [&](CallerRefused& refusal) { ingest_.report_refusal(refusal.channel, refusal.error); },
            [&](ViewerRequest& request) {
              drain_.record_client_activity();
              delivery_.handle_request(request);
            },
            [&](StopRequest&) {
              drain_.begin_stop();
              handle_tick();
            },
            [&](ChannelStatusRequest& request) { channel_status_.handle_request(request); },
            [&](ResourceSample& sample) {
              context_.set_unix_time_ms(sample.unix_time_ms);
              replicas_.handle_disk_sample(sample.disk_free_bytes);
              delivery_.handle_resource_sample(sample);
            }},
        input);
  }

  // Runs after each update of the directory, so that no state machine outlives its channel.
  void apply_directory_changes() {
    Directory& directory = context_.get_directory();
    for (const NodeId& node_id : directory.take_changed_nodes()) {
      if (const pb::NodeInfo* node = directory.find_node(node_id)) context_.emit(UpdatePeer{*node});
      directory.release_node(node_id);
    }
    for (const ChannelId channel_id : directory.take_changed_channels()) {
      replicas_.handle_channel_change(channel_id);
      transcoders_.handle_channel_change(channel_id);
      ingest_.handle_channel_change(channel_id);
      delivery_.handle_channel_change(channel_id);
      directory.release_channel(channel_id);  // Most changes concern other nodes.
    }
  }

  void handle_message(const NodeId& source, pb::Message message) {
    isolation_.handle_message(source, message);
    if (message.has_control()) {
      agent_.handle_message(source, message);
    } else if (message.log().has_heartbeat()) {
      delivery_.handle_heartbeat(source, message.log().heartbeat());
      handle_heartbeat(source, std::move(*message.mutable_log()->mutable_heartbeat()));
    } else if (message.log().has_heartbeat_reply()) {
      delivery_.handle_heartbeat(source, message.log().heartbeat_reply());
      handle_heartbeat_reply(source, message.log().heartbeat_reply());
    } else if (message.channel_id() == 0 && !message.has_config()) {
      if (message.has_delivery()) delivery_.handle_message(source, std::move(message));
    } else if (config_exchange_.handle_message(source, message)) {
      handle_channel_message(source, std::move(message));
    }
    apply_directory_changes();
  }

  void handle_channel_message(const NodeId& source, pb::Message message) {
    drain_.record_client_activity();
    if (message.has_delivery()) return delivery_.handle_message(source, std::move(message));
    switch (message.log().body_case()) {
      case pb::LogMessage::kStatusReply:
        return channel_status_.handle_reply(source, message.log().status_reply());
      case pb::LogMessage::kSyncNotice:
        if (message.log_number() == kFrameLog) transcoders_.handle_sync_notice(source, message);
        return replicas_.handle_message(source, std::move(message));
      case pb::LogMessage::kCoreRequest:
      case pb::LogMessage::kLeaseReply:
      case pb::LogMessage::kTailReply:
      case pb::LogMessage::kAppendReply:
      case pb::LogMessage::kReadReply:
      case pb::LogMessage::kStandbyCheckpoint:
      case pb::LogMessage::kStandbyStatus:
        if (message.log_number() == kFrameLog) return ingest_.handle_message(source, message);
        return transcoders_.handle_message(source, std::move(message));
      default:
        return replicas_.handle_message(source, std::move(message));
    }
  }

  void handle_heartbeat(const NodeId& source, pb::Heartbeat heartbeat) {
    for (pb::Heartbeat::Lease& lease : *heartbeat.mutable_leases()) {
      lease.set_audience(delivery_.get_audience({lease.channel_id(), lease.log_number()}));
      lease.set_stopping(context_.is_stopping());
    }
    replicas_.handle_heartbeat(source, std::move(heartbeat));
  }

  void handle_heartbeat_reply(const NodeId& source, const pb::Heartbeat& reply) {
    const MonotonicTime send_time{Duration(reply.send_time_ns())};
    context_.get_liveness_sessions().handle_reply(source, reply);
    for (const pb::Heartbeat::Lease& lease : reply.leases()) {
      if (lease.has_release()) continue;
      if (lease.log_number() == kFrameLog) {
        ingest_.handle_heartbeat_reply(source, send_time, lease);
      } else {
        transcoders_.handle_heartbeat_reply(source, send_time, lease);
      }
    }
  }

  void handle_tick() {
    const MonotonicTime now = tick_time_ = context_.get_time();
    context_.clear_tick_request();
    // Ticks and their heartbeats overtake waiting messages, so a backlog makes them rarer.
    min_tick_interval_ = std::max(
        kMinTickInterval, std::min(context_.get_link(context_.get_node_id()).processing_delay,
                                   context_.get_settings().lease_duration) /
                              4);
    is_tick_needed_ = false;
    if (release_throttle_.try_acquire(now, kDirectoryReleaseInterval)) {
      context_.get_directory().release_unused_entries();
    }
    context_.get_timers().run_due_timers(now);
    agent_.handle_tick();
    apply_directory_changes();
    replicas_.handle_tick();
    transcoders_.handle_tick();
    ingest_.handle_tick(replicas_.find_orphaned_frame_logs());
    delivery_.handle_tick();
    channel_status_.handle_tick();
    isolation_.handle_tick();
    drain_.handle_tick(transcoders_.is_busy() || ingest_.is_busy());
    // Half a tick of tolerance keeps the mean interval exact when ticks run slightly late.
    const bool is_periodic = now + kBusyTickInterval / 2 >= next_heartbeat_time_;
    if (is_periodic) next_heartbeat_time_ = now + context_.get_settings().heartbeat_interval;
    context_.get_liveness_sessions().send_heartbeats(is_periodic);
  }

  Context context_;
  control::Agent agent_;
  log::ReplicaService replicas_;
  transcode::TranscodeService transcoders_{context_};
  ingest::IngestService ingest_{context_, agent_};
  delivery::DeliveryService delivery_{context_, agent_, replicas_};
  ChannelStatusService channel_status_{context_, agent_};
  ConfigExchange config_exchange_{context_};
  DrainMonitor drain_{context_};
  IsolationMonitor isolation_{context_};
  MonotonicTime tick_time_ = kDistantPast;
  Duration min_tick_interval_ = kMinTickInterval;
  MonotonicTime next_heartbeat_time_;
  bool is_tick_needed_ = false;
  Throttle release_throttle_;
};

NodeCore::NodeCore(Settings settings, const RecoveredState& recovered, std::uint64_t seed,
                   MonotonicTime now)
    : services_(std::make_unique<Services>(std::move(settings), recovered, seed, now)) {}

NodeCore::~NodeCore() = default;

void NodeCore::set_link_source(LinkEstimateSource source) {
  services_->set_link_source(std::move(source));
}

std::vector<Effect> NodeCore::handle(Input input, MonotonicTime now) {
  return services_->handle(std::move(input), now);
}

MonotonicTime NodeCore::get_next_tick_time() const { return services_->get_next_tick_time(); }

bool NodeCore::is_ready() const { return services_->is_ready(); }

std::optional<Error> NodeCore::find_readiness_error() const {
  return services_->find_readiness_error();
}

bool NodeCore::has_controller() const { return services_->has_controller(); }

bool NodeCore::can_exit() const { return services_->can_exit(); }

const Statistics& NodeCore::get_statistics() const { return services_->get_statistics(); }

std::uint64_t NodeCore::get_deletion_count() const {
  return services_->get_directory().get_deletion_count();
}

std::size_t NodeCore::count_stalled_renditions() const {
  return services_->get_replicas().count_stalled_renditions();
}

const delivery::OverloadController& NodeCore::get_overload_controller() const {
  return services_->get_delivery().get_overload_controller();
}

pb::NodeReport NodeCore::create_report() const { return services_->create_report(); }

}  // namespace vmesh::node
