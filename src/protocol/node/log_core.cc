#include "node/log_core.h"

#include <algorithm>

#include "control/agent.h"
#include "core/channel.h"
#include "core/defects.h"
#include "core/delivery_port.h"
#include "core/ingest_protocol.h"
#include "core/overloaded.h"
#include "events/event_reporter.h"
#include "ingest/ingest_service.h"
#include "log/replica_service.h"
#include "node/channel_status.h"
#include "node/config_exchange.h"
#include "node/demand_reporter.h"
#include "node/drain_monitor.h"
#include "node/isolation_monitor.h"
#include "node/replica_exporter.h"
#include "transcode/transcode_service.h"

namespace vmesh::node {
namespace {

constexpr Duration kMinTickInterval = 1ms;
// The node's periodic work runs with an input, if there is one in this range.
constexpr Duration kMinPollInterval = 125ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kRecoveryPollInterval = 50ms;  // While the write-ahead log has failed.
constexpr Duration kBusyPollInterval = 10ms;  // During a stop, or a query of a channel's status.
constexpr Duration kDirectoryReleaseInterval = 5s;

}  // namespace

// Owns the state machines, and routes each input to the one that it concerns.
class LogCore::Services {
 public:
  Services(Settings settings, const RecoveredState& recovered, std::uint64_t seed,
           MonotonicTime now)
      : context_(std::move(settings), seed, now),
        agent_(context_, recovered.directory, [this] { return create_report(); }),
        replicas_(context_, recovered,
                  [this](const log::OrphanedFrameLog& orphan) { ingest_.handle_orphan(orphan); }) {
    for (const pb::NodeInfo& controller : context_.get_settings().controllers) {
      context_.emit(UpdatePeer{controller});
    }
    poll_timer_.schedule(now);
  }

  std::vector<Effect> handle(Input input, MonotonicTime now) {
    context_.set_time(now);
    apply_directory_changes();
    dispatch(std::move(input));
    return finish_input();
  }

  std::vector<Effect> handle(std::vector<DeliveryRequest> requests, MonotonicTime now) {
    context_.set_time(now);
    apply_directory_changes();
    for (DeliveryRequest& request : requests) handle_request(std::move(request));
    return finish_input();
  }

  [[nodiscard]] LogUpdates take_updates() { return publisher_.take_updates(); }

  [[nodiscard]] MonotonicTime get_next_tick_time() const {
    return std::max(
        {context_.get_wakeup_time(), tick_time_ + min_tick_interval_, context_.get_time()});
  }

  void set_link_source(LinkEstimateSource source) { context_.set_link_source(std::move(source)); }

  [[nodiscard]] bool is_ready() const { return agent_.is_registered(); }
  [[nodiscard]] bool has_controller() const { return agent_.has_controller(); }
  [[nodiscard]] bool can_exit() const { return drain_.can_exit(); }
  [[nodiscard]] const Statistics& get_statistics() const { return context_.get_statistics(); }
  [[nodiscard]] const Directory& get_directory() const { return context_.get_directory(); }
  [[nodiscard]] const log::ReplicaService& get_replicas() const { return replicas_; }

  [[nodiscard]] std::optional<Error> find_readiness_error() const {
    if (!is_ready()) return Error("not_ready", "the process has not joined the cluster");
    if (context_.is_draining()) return Error("draining", "the node is drained or stopping");
    if (isolation_.is_isolated()) {
      return Error("isolated",
                   "most cabinets do not answer: the node is cut off, or its id is revoked");
    }
    if (publisher_.is_receiver_stalled()) {
      return Error("delivery_unavailable", "the delivery core has not run for 10 s");
    }
    if (is_delivery_port_silent_) {
      return Error("delivery_unavailable",
                   "no node answers on delivery_port={}; open that UDP port between all nodes",
                   get_delivery_port(context_.get_settings().self));
    }
    if (const std::optional<ChannelId> channel_id = replicas_.find_reconciling_channel()) {
      return Error("reconciling", "the replica of channel_id={:016x} waits for its peers",
                   *channel_id);
    }
    return std::nullopt;
  }

  [[nodiscard]] pb::NodeReport create_report() const {
    pb::NodeReport report = delivery_report_;
    report.set_delivery_unavailable(is_delivery_port_silent_);
    replicas_.fill_report(report);
    events_.fill_report(report);
    transcoders_.fill_report(report);
    report.set_process_token(context_.get_process_token());
    report.set_drained(drain_.is_drained());
    return report;
  }

 private:
  // Timers with slack run with an input, instead of causing a wakeup. One that has reached its
  // deadline waits for the tick, before which the host reads the heartbeats that may cancel it.
  void run_slack_timers() {
    TimerQueue& timers = context_.get_timers();
    const MonotonicTime now = context_.get_time();
    if (now < timers.get_wakeup_time()) timers.run_due_timers(now);
  }

  std::vector<Effect> finish_input() {
    apply_directory_changes();
    run_slack_timers();
    std::vector<Effect> effects = context_.drain_effects([this](pb::Message message) {
      handle_message(context_.get_node_id(), std::move(message));
    });
    for (const Effect& effect : effects) {
      const auto* event = std::get_if<Event>(&effect);
      if (event != nullptr && event->name == "replica_active") {
        agent_.handle_replica_active(event->log_id.channel_id);
        poll_soon();
      }
    }
    if (has_defect("zombie_primary")) divert_forged_pushes(effects);
    exporter_.publish_changes();
    return effects;
  }

  // A node reads pushes only at its delivery port.
  void divert_forged_pushes(std::vector<Effect>& effects) {
    std::erase_if(effects, [this](const Effect& effect) {
      const auto* send = std::get_if<SendMessage>(&effect);
      if (send == nullptr || !send->message.has_delivery()) return false;
      publisher_.publish_urgently(*send);
      return true;
    });
  }

  void handle_request(DeliveryRequest request) {
    std::visit(
        Overloaded{[&](StartMirror& start) { exporter_.start_export(start.channel_id); },
                   [&](ReadRequest& read) { exporter_.handle_read(read); },
                   [&](LookupRequest& lookup) {
                     agent_.resolve_channel(lookup.name, [this, lookup](Resolution resolution) {
                       publisher_.publish_urgently(LookupResponse{lookup.name, resolution});
                     });
                   },
                   [&](ConfigReceived& config) {
                     handle_message(context_.get_node_id(), std::move(config.message));
                   },
                   [&](AudienceGained& gain) {
                     exporter_.handle_audience(gain);
                     demand_.send_notices();
                   },
                   [&](DeliveryStatus& status) {
                     publisher_.record_status();
                     exporter_.handle_status(status);
                     demand_.send_notices();
                     drain_.record_client_activity(status.client_time);
                     is_delivery_port_silent_ = status.is_port_silent;
                     context_.set_delivery_dominant(status.is_dominant);
                     delivery_report_ = std::move(status.report);
                   }},
        request);
  }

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
            [&](WalFailed& failed) {
              replicas_.get_wal().handle_failed(failed);
              poll_soon();
            },
            [&](SegmentStored& stored) { replicas_.handle_segment_stored(stored); },
            [&](SegmentLoaded& loaded) { replicas_.handle_segment_loaded(loaded); },
            [&](DirectorySaved& saved) { agent_.handle_directory_saved(saved); },
            [&](EncoderFinished& result) { transcoders_.handle_encoder_result(std::move(result)); },
            [&](EncoderCpuMeasured& measurement) { transcoders_.handle_measurement(measurement); },
            [&](IngestMessage& message) { ingest_.handle_client_message(std::move(message)); },
            [&](IngestClosed& closed) { ingest_.handle_disconnect(closed.connection_id); },
            [&](PassphraseRequest& request) { ingest_.handle_passphrase_request(request); },
            [&](CallerRefused& refusal) { ingest_.report_refusal(refusal.channel, refusal.error); },
            [](ViewerRequest&) {},
            [&](StopRequest&) {
              drain_.begin_stop();
              publisher_.publish_urgently(StopBegun{});
              poll_services();
            },
            [&](ChannelStatusRequest& request) {
              channel_status_.handle_request(request);
              poll_soon();
            },
            [&](ResourceSample& sample) {
              context_.set_unix_time_ms(sample.unix_time_ms);
              replicas_.handle_disk_sample(sample.disk_free_bytes);
            }},
        input);
  }

  void apply_directory_changes() {
    context_.apply_directory_changes([this](ChannelId channel_id) {
      events_.handle_channel_change(channel_id);
      replicas_.handle_channel_change(channel_id);
      transcoders_.handle_channel_change(channel_id);
      ingest_.handle_channel_change(channel_id);
      exporter_.handle_channel_change(channel_id);
      context_.get_liveness_sessions().handle_channel_change(channel_id);
    });
  }

  void publish_heartbeat(const NodeId& source, const pb::Heartbeat& heartbeat) {
    if (publisher_.is_receiver_stalled()) return;
    publisher_.publish_lazily(HeartbeatObserved{
        source, context_.get_time() + get_lease_extension(context_.get_settings(), heartbeat),
        std::ranges::any_of(heartbeat.leases(), &pb::Heartbeat::Lease::has_release)});
  }

  void handle_message(const NodeId& source, pb::Message message) {
    isolation_.handle_message(source, message);
    if (message.control().has_event_confirmation()) {
      events_.handle_confirmation(message.control().event_confirmation());
    } else if (message.has_control()) {
      agent_.handle_message(source, message);
      poll_timer_.schedule_by(context_.get_time(), kMaxPollInterval);  // A report may be due.
    } else if (message.log().has_heartbeat()) {
      publish_heartbeat(source, message.log().heartbeat());
      handle_heartbeat(source, std::move(*message.mutable_log()->mutable_heartbeat()));
    } else if (message.log().has_heartbeat_reply()) {
      publish_heartbeat(source, message.log().heartbeat_reply());
      handle_heartbeat_reply(source, message.log().heartbeat_reply());
    } else if ((message.channel_id() != 0 || message.has_config()) &&
               config_exchange_.handle_message(source, message) && message.has_log()) {
      handle_channel_message(source, std::move(message));
    }
    apply_directory_changes();
  }

  void handle_channel_message(const NodeId& source, pb::Message message) {
    drain_.record_client_activity(context_.get_time());
    exporter_.mark_changed(message.channel_id());
    switch (message.log().body_case()) {
      case pb::LogMessage::kStatusReply:
        return channel_status_.handle_reply(source, message.log().status_reply());
      case pb::LogMessage::kCueRequest:
        return ingest_.handle_message(source, message);
      case pb::LogMessage::kIngestRefusal:
        events_.handle_refusal(message.channel_id(), message.log().ingest_refusal());
        return replicas_.handle_message(source, std::move(message));
      case pb::LogMessage::kSyncNotice:
        if (message.log_number() == kFrameLog) transcoders_.handle_sync_notice(source, message);
        return replicas_.handle_message(source, std::move(message));
      case pb::LogMessage::kCoreRequest:
      case pb::LogMessage::kDemandNotice:
      case pb::LogMessage::kReservationRequest:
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
      demand_.fill_lease(source, lease);
      lease.set_stopping(context_.is_stopping());
    }
    replicas_.handle_heartbeat(source, std::move(heartbeat));
  }

  void handle_heartbeat_reply(const NodeId& source, const pb::Heartbeat& reply) {
    const MonotonicTime renewal_time{Duration(reply.renewal_time_ns())};
    context_.get_liveness_sessions().handle_reply(source, reply);
    for (const pb::Heartbeat::Lease& lease : reply.leases()) {
      if (lease.has_release()) continue;
      if (lease.log_number() == kFrameLog) {
        ingest_.handle_heartbeat_reply(source, renewal_time, lease);
      } else {
        transcoders_.handle_heartbeat_reply(source, renewal_time, lease);
      }
    }
  }

  void handle_tick() {
    tick_time_ = context_.get_time();
    // Ticks and their heartbeats overtake waiting messages, so a backlog makes them rarer.
    min_tick_interval_ = std::max(
        kMinTickInterval, std::min(context_.get_link(context_.get_node_id()).processing_delay,
                                   context_.get_settings().lease_duration) /
                              4);
    context_.get_timers().run_due_timers(tick_time_);
  }

  void poll_soon() { poll_timer_.schedule_by(context_.get_time(), kBusyPollInterval); }

  // What exists once per node. Each replica, writer, candidate and session has its own timer.
  void poll_services() {
    const MonotonicTime now = context_.get_time();
    context_.update_saturation();
    if (release_throttle_.try_acquire(now, kDirectoryReleaseInterval)) {
      context_.get_directory().release_unused_entries();
    }
    agent_.handle_tick();
    apply_directory_changes();
    replicas_.handle_tick();
    events_.handle_tick();
    channel_status_.handle_tick();
    isolation_.handle_tick();
    drain_.handle_tick(transcoders_.is_busy() || ingest_.is_busy());
    if (channel_status_.is_busy() || context_.is_stopping()) {
      return poll_timer_.schedule(now + kBusyPollInterval);
    }
    if (!replicas_.get_wal().is_healthy()) return poll_timer_.schedule(now + kRecoveryPollInterval);
    poll_timer_.schedule(now + kMinPollInterval, kMaxPollInterval - kMinPollInterval);
  }

  Context context_;
  UpdatePublisher publisher_{context_};
  control::Agent agent_;
  log::ReplicaService replicas_;
  events::EventReporter events_{context_, agent_, replicas_};
  transcode::TranscodeService transcoders_{context_};
  ingest::IngestService ingest_{context_, agent_};
  ReplicaExporter exporter_{context_, replicas_, publisher_};
  DemandReporter demand_{context_, replicas_, exporter_};
  pb::NodeReport delivery_report_;
  bool is_delivery_port_silent_ = false;
  ChannelStatusService channel_status_{context_, agent_};
  ConfigExchange config_exchange_{context_};
  DrainMonitor drain_{context_};
  IsolationMonitor isolation_{context_};
  MonotonicTime tick_time_ = kDistantPast;
  Duration min_tick_interval_ = kMinTickInterval;
  Throttle release_throttle_;
  Timer poll_timer_{context_.get_timers(), [this] { poll_services(); }};
};

LogCore::LogCore(Settings settings, const RecoveredState& recovered, std::uint64_t seed,
                 MonotonicTime now)
    : services_(std::make_unique<Services>(std::move(settings), recovered, seed, now)) {}

LogCore::~LogCore() = default;

void LogCore::set_link_source(LinkEstimateSource source) {
  services_->set_link_source(std::move(source));
}

std::vector<Effect> LogCore::handle(Input input, MonotonicTime now) {
  return services_->handle(std::move(input), now);
}

std::vector<Effect> LogCore::handle(std::vector<DeliveryRequest> requests, MonotonicTime now) {
  return services_->handle(std::move(requests), now);
}

LogUpdates LogCore::take_updates() { return services_->take_updates(); }

MonotonicTime LogCore::get_next_tick_time() const { return services_->get_next_tick_time(); }

bool LogCore::is_ready() const { return services_->is_ready(); }

std::optional<Error> LogCore::find_readiness_error() const {
  return services_->find_readiness_error();
}

bool LogCore::has_controller() const { return services_->has_controller(); }

bool LogCore::can_exit() const { return services_->can_exit(); }

const Statistics& LogCore::get_statistics() const { return services_->get_statistics(); }

std::uint64_t LogCore::get_deletion_count() const {
  return services_->get_directory().get_deletion_count();
}

std::size_t LogCore::count_stalled_renditions() const {
  return services_->get_replicas().count_stalled_renditions();
}

pb::NodeReport LogCore::create_report() const { return services_->create_report(); }

}  // namespace vmesh::node
