#include "control/controller_core.h"

#include <algorithm>
#include <utility>

#include "control/admin_service.h"
#include "control/cluster_state.h"
#include "control/cue_service.h"
#include "control/node_service.h"
#include "control/placement.h"
#include "control/repair_service.h"
#include "control/store_verifier.h"
#include "control/upgrade.h"
#include "core/channel.h"
#include "core/overloaded.h"
#include "core/topology.h"
#include "events/event_api.h"
#include "events/event_collector.h"
#include "events/webhook_dispatcher.h"

namespace vmesh::control {
namespace {

// Bounds the writes that two processes with one id can cause.
constexpr Duration kRegistrationInterval = 1s;

}  // namespace

class ControllerCore::Services {
 public:
  explicit Services(ControllerContext& context)
      : context_(context),
        state_(context_),
        verifier_(context_, state_),
        nodes_(context_, state_, verifier_),
        admin_(context_, state_, verifier_),
        repair_(context_, state_, admin_) {}

  // Returns services with an empty mirror, which know what these did of the stores' history.
  std::unique_ptr<Services> create_successor() {
    auto successor = std::make_unique<Services>(context_);
    admin_.abort_operations(successor->admin_);
    cues_.transfer_requests(successor->cues_);
    successor->state_.get_monitor().inherit_history(state_.get_monitor());
    successor->verifier_.inherit_history(verifier_);
    return successor;
  }

  void handle(ControllerInput input) {
    state_.get_monitor().detect_pause();
    std::visit(Overloaded{
                   [&](ControllerTick& tick) { handle_tick(tick); },
                   [&](PeerMessage& peer) {
                     if (peer.message.has_log())
                       cues_.handle_message(peer.source, peer.message.log());
                     if (peer.message.log().has_status_reply())
                       return admin_.handle_status_reply(peer.source,
                                                         peer.message.log().status_reply());
                     handle_message(peer.source, peer.message.control());
                   },
                   [&](StoreReadResult& result) {
                     state_.get_mirror().handle_read_result(result);
                     handle_store_change();
                   },
                   [&](StoreWatchResult& result) {
                     state_.get_mirror().handle_watch_result(std::move(result));
                     handle_store_change();
                   },
                   [&](StoreWriteResult& result) {
                     state_.get_mirror().handle_write_result(result);
                     handle_store_change();
                   },
                   [&](ControlRequest& request) {
                     context_.set_unix_time_ms(request.unix_time_ms);
                     if (request.kind == ControlRequest::Kind::kAddCue ||
                         request.kind == ControlRequest::Kind::kAddMetadata)
                       return cues_.handle_request(std::move(request));
                     admin_.handle_request(std::move(request));
                   },
                   [&](events::WebhookResult& result) { webhooks_.handle_result(result); },
               },
               input);
  }

  [[nodiscard]] const ClusterState& get_state() const { return state_; }
  [[nodiscard]] const StoreVerifier& get_verifier() const { return verifier_; }

 private:
  void handle_tick(const ControllerTick& tick) {
    state_.get_mirror().handle_tick();
    state_.get_monitor().handle_tick();
    nodes_.handle_tick();
    events_.check_health(tick.unix_time_ms);
    handle_store_change();
    cues_.handle_tick();
    repair_.handle_tick();
    state_.maintain_playback_records();
    webhooks_.handle_tick();
  }

  void handle_message(const NodeId& source, const pb::ControlMessage& message) {
    switch (message.body_case()) {
      case pb::ControlMessage::kReportRequest:
        nodes_.handle_report(source, message.report_request());
        return advance_creations();
      case pb::ControlMessage::kForwardedReports:
        nodes_.handle_forwarded_reports(message.forwarded_reports());
        return advance_creations();
      case pb::ControlMessage::kUploadRequest:
        return nodes_.handle_upload(source, message.upload_request());
      case pb::ControlMessage::kSyncResponse:
        return admin_.handle_sync_response(source, message.sync_response());
      case pb::ControlMessage::kActivatedChannelId:
        return admin_.handle_activation(source, message.activated_channel_id());
      case pb::ControlMessage::kProbe:
        return nodes_.handle_probe(source, message.probe());
      case pb::ControlMessage::kLookupRequest:
        return nodes_.handle_lookup(source, message.lookup_request());
      case pb::ControlMessage::kFleetSummary:
        return state_.get_monitor().handle_summary(source, message.fleet_summary());
      case pb::ControlMessage::kEventReport:
        return events_.handle_report(source, message.event_report());
      default:
        return;
    }
  }

  // A report may complete a creation. With many in progress, the next store result or tick does.
  void advance_creations() {
    if (admin_.get_operation_count() <= kMaxEagerOperationCount) admin_.advance_operations();
  }

  void handle_store_change() {
    if (state_.get_mirror().has_diverged()) return;
    check_protocol_level(context_.get_settings().self, state_.get_mirror().get_protocol_level());
    state_.apply_store_changes();
    verifier_.update_verification();
    state_.restore_tombstones();
    register_controller();
    nodes_.answer_lookups();
    admin_.advance_operations();
    events_.append_events();
    webhooks_.send_requests();
  }

  void register_controller() {
    StoreMirror& mirror = state_.get_mirror();
    if (!mirror.is_fresh() ||
        !registration_throttle_.try_acquire(context_.get_time(), kRegistrationInterval)) {
      return;
    }
    pb::NodeInfo self = context_.get_settings().self;
    const auto stored = mirror.get_controllers().find(self.id());
    if (stored != mirror.get_controllers().end()) {
      self.set_version(stored->second.record.version());
      if (self.SerializeAsString() == stored->second.record.SerializeAsString()) return;
    }
    mirror.write_controller(context_.get_settings().self);
  }

  static constexpr std::size_t kMaxEagerOperationCount = 32;

  ControllerContext& context_;
  ClusterState state_;
  StoreVerifier verifier_;
  NodeService nodes_;
  AdminService admin_;
  CueService cues_{context_, state_, verifier_};
  RepairService repair_;
  events::EventCollector events_{context_, state_};
  events::WebhookDispatcher webhooks_{context_, state_};
  Throttle registration_throttle_;
};

ControllerCore::ControllerCore(ControllerSettings settings, std::uint64_t seed, MonotonicTime now)
    : context_(std::make_unique<ControllerContext>(std::move(settings), seed, now)),
      services_(std::make_unique<Services>(*context_)) {}

ControllerCore::~ControllerCore() = default;

std::vector<ControllerEffect> ControllerCore::handle(ControllerInput input, MonotonicTime now) {
  context_->set_time(now);
  services_->handle(std::move(input));
  if (services_->get_state().get_mirror().has_diverged()) services_ = services_->create_successor();
  return context_->take_effects();
}

bool ControllerCore::is_ready() const {
  return is_store_verified() && !services_->get_verifier().is_bootstrapping() &&
         services_->get_state().get_monitor().get_up_cabinet_count() >= kReplicaCount;
}

bool ControllerCore::is_store_verified() const {
  const StoreMirror& mirror = services_->get_state().get_mirror();
  return mirror.is_fresh() && mirror.is_verified();
}

bool ControllerCore::is_store_fenced() const {
  return services_->get_state().get_mirror().is_fenced();
}

HealthCounts ControllerCore::count_health() const {
  const ClusterState& state = services_->get_state();
  const FleetMonitor& monitor = state.get_monitor();
  HealthCounts counts;
  for (const auto& [node_id, node] : state.get_mirror().get_nodes()) {
    if (node.record.info().lifecycle() != pb::LIFECYCLE_ACTIVE) continue;
    ++(monitor.is_up(node_id) ? counts.up_node_count : counts.down_node_count);
  }
  for (const auto& [controller_id, entry] : state.get_mirror().get_controllers()) {
    if (monitor.is_controller_up(controller_id)) ++counts.up_controller_count;
  }
  for (const StoreIndex::Channel* channel : state.list_owned_channels()) {
    const pb::ChannelConfig& config = channel->entry->record.config();
    if (!config.initialized()) continue;
    const auto get_report = [&](const NodeId& node_id) -> const pb::ReplicaReport& {
      return state.get_reports().get_replica(config.id(), node_id);
    };
    ++counts.channel_count;
    if (!std::ranges::all_of(config.membership().replicas(), &pb::ReplicaReport::backfilled,
                             get_report)) {
      ++counts.under_replicated_count;
    }
    if (!has_quorum(config.membership(),
                    [&](const NodeId& id) { return get_report(id).active(); })) {
      ++counts.no_quorum_count;
    }
  }
  return counts;
}

std::map<std::string, ChannelActivity> ControllerCore::list_activities() const {
  const ClusterState& state = services_->get_state();
  std::map<std::string, ChannelActivity> activities;
  for (const StoreIndex::Channel* channel : state.list_owned_channels()) {
    const pb::ChannelConfig& config = channel->entry->record.config();
    activities[config.name()] = get_channel_activity(config, state.get_reports());
  }
  return activities;
}

std::map<std::string, pb::InputStatus> ControllerCore::list_inputs() const {
  const ClusterState& state = services_->get_state();
  std::map<std::string, pb::InputStatus> inputs;
  for (const auto& [name, record] : state.get_index().get_live_channels()) {
    if (!state.get_monitor().owns_shard(get_shard(record->config().id()))) continue;
    if (auto input = get_channel_activity(record->config(), state.get_reports()).input)
      inputs[name] = *std::move(input);
  }
  return inputs;
}

std::vector<events::WebhookStatus> ControllerCore::list_webhooks() const {
  return events::list_webhook_statuses(services_->get_state().get_mirror());
}

EtcdZones ControllerCore::list_zones() const {
  const ClusterState& state = services_->get_state();
  EtcdZones zones;
  for (const auto& [cabinet, node_ids] : state.get_index().get_cabinets()) {
    zones.zones_by_cabinet[cabinet] =
        get_zone(state.get_mirror().find_node(*node_ids.begin())->record.info());
  }
  for (const auto& [id, entry] : state.get_mirror().get_controllers()) {
    if (state.get_monitor().is_controller_up(id))
      zones.live_cabinets.insert(entry.record.cabinet());
  }
  return zones;
}

TombstoneCache& ControllerCore::get_tombstones() { return context_->get_tombstones(); }

std::size_t ControllerCore::get_owner_count() const {
  return services_->get_state().get_monitor().get_owners().size();
}

bool ControllerCore::can_declare_failures() const {
  return services_->get_state().get_monitor().can_declare_failures();
}

}  // namespace vmesh::control
