#include "control/admin_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "control/admin_json.h"
#include "control/channel_request.h"
#include "control/placement.h"
#include "control/slot_balance.h"
#include "control/tail_merge.h"
#include "core/channel.h"
#include "core/merges.h"
#include "core/stream_key.h"
#include "source/publish_address.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;

constexpr std::size_t kMaxOperationCount = 2048;
constexpr Duration kOperationTimeout = 19s;
constexpr Duration kBarrierTimeout = 5s;
constexpr Duration kStatusBarrierTimeout = 300ms;
// A controller that has never read etcd knows no node, so it waits longer before it says so.
constexpr Duration kFirstReadTimeout = 2s;
// Nodes that started with this controller need this long to report.
constexpr Duration kCabinetWaitTimeout = 3s;
constexpr Duration kActivationTimeout = 5s;
constexpr Duration kPushInterval = 500ms;
// Covers another controller's poll of etcd, and a node's next report to it.
constexpr Duration kKeyPropagationDelay = 2s;
// Rounds of restore_takeover_bound per creation. Rebalancing corrects what remains.
constexpr int kMaxCorrectionCount = 8;
// Placements per creation that are repeated because their slot is crowded.
constexpr int kMaxSlotChangeCount = 4;
// Rounds of spread_primaries per creation.
constexpr int kMaxSpreadCount = 8;
// Replicas that have just restarted need this long to reconcile.
constexpr Duration kReplicaQueryDuration = 2s;
// After this long, any controller finishes a lifecycle request that another one accepted.
constexpr Duration kLifecycleTakeoverDelay = 2s;
constexpr int kMaxArchiveCount = 8;

// True if a client may hold the stream key of `record`.
bool is_established(const pb::ChannelRecord* record) {
  return record != nullptr && !record->config().deleted() &&
         (record->config().initialized() || record->recovering());
}

bool is_same_channel(const pb::ChannelRecord* stored, const pb::ChannelRecord& target) {
  return stored != nullptr && !stored->config().deleted() &&
         get_first_key_hash(*stored) == get_first_key_hash(target);
}

void set_next_generation(pb::ChannelConfig& config, const pb::ChannelRecord* stored) {
  config.set_generation(stored == nullptr ? 0 : get_unused_generation(stored->config()));
  config.set_names_include_generation(true);
}

// Returns the next generation of `stored`, not yet placed. The current replicas keep their
// segments.
pb::ChannelRecord create_recovery_record(const pb::ChannelRecord& stored) {
  pb::ChannelRecord record = stored;
  record.set_recovering(true);
  record.clear_backfilling_replicas();
  record.clear_on_air();
  pb::ChannelConfig& config = *record.mutable_config();
  if (config.initialized()) {
    pb::ArchivedGeneration& archive = *config.add_archives();
    archive.set_id(config.id());
    archive.set_generation(config.generation());
    archive.set_names_include_generation(config.names_include_generation());
    *archive.mutable_merges() = config.merges();
    pb::Membership& membership = *archive.mutable_membership();
    membership.set_number(config.membership().number() + 1);
    *membership.mutable_retiring_replicas() = config.membership().retiring_replicas();
    for (const NodeId& node_id : get_members(config.membership())) {
      if (!contains_node(membership.retiring_replicas(), node_id)) {
        membership.add_retiring_replicas(node_id);
      }
    }
  }
  for (pb::RenditionConfig& rendition : *config.mutable_renditions()) rendition.clear_handover();
  config.clear_merges();
  config.clear_end_count();
  config.set_initialized(false);
  set_next_generation(config, &stored);
  return record;
}

std::string format_stream_key(const pb::ChannelConfig& config, const std::string& stream_key) {
  nlohmann::json body = {{"channel", config.name()}, {"stream_key", stream_key}};
  if (config.codec() == pb::CODEC_H264) {
    const SrtCredentials credentials = derive_srt_credentials(stream_key);
    body["srt_stream_id"] = source::format_srt_stream_id(config.name(), credentials.token);
    body["srt_passphrase"] = credentials.passphrase;
  }
  return body.dump();
}

// `stored` is the record that a new channel would replace, or null.
std::optional<Error> find_capacity_error(const StoreMirror& mirror,
                                         const pb::ChannelRecord* stored) {
  if ((stored == nullptr || stored->config().deleted()) &&
      mirror.get_channel_count() >= kMaxChannelCount) {
    return Error("too_many_channels", "the limit is {} channels; delete some", kMaxChannelCount);
  }
  if (stored == nullptr && mirror.get_channels().size() >= kMaxChannelNameCount) {
    return Error("too_many_channels",
                 "the cluster has used {} different names; reuse a deleted one",
                 kMaxChannelNameCount);
  }
  return std::nullopt;
}

std::string format_unknown_channel(const std::string& name) {
  return format_error(Error("unknown_channel", "channel={} does not exist", name));
}

}  // namespace

void AdminService::handle_request(ControlRequest request) {
  Operation operation{.request = std::move(request), .start_time = context_.get_time()};
  const auto reject = [&](int status, const Error& error) {
    context_.emit(AdminResponse{operation.request.request_id, status, format_error(error)});
  };
  const Kind kind = operation.request.kind;
  try {
    if (kind == Kind::kCreateChannel) {
      pb::ChannelConfig& config = *operation.target.emplace().mutable_config();
      config = parse_channel_request(operation.request.body);
      operation.key = {operation.request.stream_key, operation.request.body};
      operation.key.set_key(*operation.target);
      operation.request.channel = config.name();
    } else if (kind == Kind::kRotateKey) {
      check_name("channel", operation.request.channel);
      check_rotation_request(operation.request.body);
      operation.key = {operation.request.stream_key, operation.request.body};
    } else if (kind == Kind::kDeleteChannel || kind == Kind::kRecoverChannel ||
               kind == Kind::kEndBroadcast) {
      check_name("channel", operation.request.channel);
    } else if (kind == Kind::kListChannels || kind == Kind::kGetBackup) {
      operation.page = parse_page_request(operation.request.query);
    } else if (kind == Kind::kRestoreBackup) {
      operation.restoration.emplace(operation.request.body);
    } else if (kind == Kind::kSetLifecycle) {
      operation.lifecycle_change = parse_lifecycle_request(operation.request.body);
    }
  } catch (const Error& error) {
    return reject(400, error);
  }
  if (operations_.size() >= kMaxOperationCount) {
    return reject(503,
                  Error("overloaded", "{} admin requests are in progress", operations_.size()));
  }
  operation.barrier = state_.get_mirror().request_barrier();
  operations_.push_back(std::move(operation));
  if (can_place_early(operations_.back())) run_step(std::prev(operations_.end()));
}

bool AdminService::can_place_early(const Operation& operation) const {
  const StoreMirror& mirror = state_.get_mirror();
  if (operation.request.kind != Kind::kCreateChannel || operation.placement_id != 0) return false;
  const pb::ChannelRecord* stored = mirror.find_channel(operation.request.channel);
  return mirror.can_write_channel(operation.request.channel) &&
         (stored == nullptr || stored->config().deleted());
}

void AdminService::resume_recovery(const std::string& name) {
  if (operations_.size() < kMaxOperationCount &&
      std::ranges::none_of(operations_, [&](const Operation& operation) {
        return operation.request.channel == name;
      })) {
    // With a target, the operation never raises the generation again.
    operations_.push_back({.request = {.kind = Kind::kRecoverChannel, .channel = name},
                           .start_time = context_.get_time(),
                           .target = *state_.get_mirror().find_channel(name),
                           .placement_time = context_.get_time()});
  }
}

void AdminService::advance_operations() {
  if (context_.get_time() - state_.get_mirror().get_lifecycle().update_time >=
      kLifecycleTakeoverDelay) {
    finish_lifecycle_change();
  }
  for (auto operation = operations_.begin(); operation != operations_.end();) {
    operation = run_step(operation);
  }
}

std::list<AdminService::Operation>::iterator AdminService::run_step(
    std::list<Operation>::iterator operation) {
  std::optional<Reply> reply = advance_until_synced(*operation);
  if (!reply) return std::next(operation);
  if (operation->request.request_id != 0) {
    context_.emit(
        AdminResponse{operation->request.request_id, reply->status, std::move(reply->json)});
  }
  return operations_.erase(operation);
}

void AdminService::handle_activation(const NodeId& source, ChannelId channel_id) {
  const auto operation = std::ranges::find(operations_, channel_id, &Operation::placement_id);
  if (channel_id == 0 || operation == operations_.end()) return;
  operation->active_ids.insert(source);
  run_step(operation);
}

void AdminService::handle_sync_response(const NodeId& source, const pb::DirectorySync& response) {
  const auto operation = std::ranges::find_if(operations_, [&](Operation& candidate) {
    return candidate.sync && candidate.sync->handle_response(source, response);
  });
  if (operation != operations_.end()) run_step(operation);
}

void AdminService::abort_operations(AdminService& successor) {
  const std::string json = format_error(
      Error("unavailable", "etcd was restored or emptied; the request may still take effect"));
  for (Operation& operation : std::exchange(operations_, {})) {
    if (operation.restoration || operation.request.kind == Kind::kGetCluster) {
      operation.barrier = successor.state_.get_mirror().request_barrier();
      successor.operations_.push_back(std::move(operation));
    } else if (operation.request.request_id != 0) {
      context_.emit(AdminResponse{operation.request.request_id, 503, json});
    }
  }
}

std::optional<pb::DirectoryEntries> AdminService::find_changed_entries(
    const Operation& operation) const {
  const StoreMirror& mirror = state_.get_mirror();
  if (const pb::ChannelRecord* record = mirror.find_channel(operation.request.channel)) {
    return state_.create_entries(record->config());
  }
  pb::DirectoryEntries entries;
  if (operation.request.kind == Kind::kFinalizeUpgrade) {
    entries.set_protocol_level(mirror.get_protocol_level());
    return entries;
  }
  if (operation.request.kind != Kind::kSetLifecycle) return std::nullopt;
  for (const NodeId& node_id : operation.lifecycle_change.node_ids) {
    *entries.add_nodes() = mirror.find_node(node_id)->record.info();
  }
  return entries;
}

std::optional<AdminService::Reply> AdminService::advance_until_synced(Operation& operation) {
  if (!operation.sync) {
    std::optional<Reply> reply = advance_operation(operation);
    const std::string_view refusal = state_.get_mirror().find_refusal(operation.start_time);
    if (!reply && !refusal.empty() &&
        context_.get_time() - operation.start_time >= kBarrierTimeout) {
      return Reply{503,
                   format_error(Error("unavailable",
                                      "etcd refuses writes: {}; the request may still take effect",
                                      refusal))};
    }
    if (!reply || reply->status != 200) return reply;
    std::optional<pb::DirectoryEntries> entries = find_changed_entries(operation);
    if (!entries) return reply;
    operation.synced_reply = *std::move(reply);
    // Replicas grant leases without a controller, so every quorum needs one that refuses the key.
    std::optional<pb::Membership> membership;
    if (operation.request.kind == Kind::kRotateKey) membership = entries->channels(0).membership();
    if (operation.request.kind == Kind::kDeleteChannel && operation.target) {
      membership = operation.target->config().membership();  // A tombstone has none.
    }
    operation.sync.emplace(context_, state_, *std::move(entries), std::move(membership));
  }
  if (operation.sync->advance_requests()) return operation.synced_reply;
  if (context_.get_time() - operation.start_time < kOperationTimeout) return std::nullopt;
  if (!operation.sync->lacks_cabinets() && operation.request.kind == Kind::kDeleteChannel) {
    return Reply{503, format_error(Error(
                          "unavailable",
                          "etcd has the deletion, but two replicas of channel={} did not save it, "
                          "and may still accept its key until they reach a controller; if they "
                          "are lost for good, the deletion is complete",
                          operation.request.channel))};
  }
  if (!operation.sync->lacks_cabinets()) {
    return Reply{
        503, format_error(Error(
                 "unavailable",
                 "etcd has the new key, but two replicas of channel={} did not save it, and "
                 "may still accept the previous key; if they are lost, run `vmesh channel recover`",
                 operation.request.channel))};
  }
  return Reply{
      503, format_error(
               Error("unavailable",
                     "etcd has the change, but nodes in two cabinets did not save it within {} s",
                     to_seconds(kOperationTimeout)))};
}

AdminService::Reply AdminService::create_no_node_reply() {
  return {503, format_error(Error("unavailable", "this controller hears no node"))};
}

// Without most cabinets no controller declares a failure, so the operator's decision does.
std::optional<AdminService::Reply> AdminService::advance_acceptance(const Operation& operation) {
  const StoreMirror& mirror = state_.get_mirror();
  const FleetMonitor& monitor = state_.get_monitor();
  const Duration node_timeout =
      std::min(context_.get_settings().node_timeout, kOperationTimeout / 2);
  const Reply reply{200, R"({"store_verified":true})"};
  if (!monitor.is_degraded()) return reply;
  // This controller may have just started, or may itself be cut off.
  const bool has_observed_nodes = context_.get_time() - operation.start_time >= node_timeout;
  if (has_observed_nodes && monitor.get_up_cabinet_count() == 0) {
    return create_no_node_reply();
  }
  bool is_complete = true;
  for (const auto& [node_id, node] : mirror.get_nodes()) {
    if (node.record.down() || monitor.get_report_age(node_id) < node_timeout) continue;
    is_complete = false;
    if (!has_observed_nodes || !mirror.can_write_node(node_id)) continue;
    pb::NodeRecord record = node.record;
    record.set_suspected(false);
    record.set_down(true);
    record.mutable_info()->set_suppressed(true);
    state_.write_node(std::move(record), {"node_down", "node=" + node_id + ", cause=accept-store"});
  }
  return is_complete ? std::optional(reply) : std::nullopt;
}

std::optional<AdminService::Reply> AdminService::advance_operation(Operation& operation) {
  const StoreMirror& mirror = state_.get_mirror();
  const ControlRequest& request = operation.request;
  const Duration age = context_.get_time() - operation.start_time;
  const bool is_current = mirror.has_passed(operation.barrier);
  if (request.kind == Kind::kGetCluster) {
    const Duration timeout = mirror.get_revision() == 0 ? kFirstReadTimeout : kStatusBarrierTimeout;
    if (!is_current && age < timeout) return std::nullopt;
    return Reply{200, format_cluster(state_)};
  }
  if (request.kind == Kind::kListPrimaries) {
    return Reply{200, format_primaries(state_, context_.get_time())};
  }
  if (mirror.is_fenced()) {
    return Reply{
        503, format_error(
                 Error("unavailable",
                       "this controller reads a second etcd cluster (cluster_id={:x}), which the "
                       "nodes do not use; correct its etcd_endpoints, or ask another controller",
                       mirror.get_store_id()))};
  }
  if (!is_current && !can_place_early(operation)) {
    if (age < kBarrierTimeout) return std::nullopt;
    return Reply{503, format_error(Error("unavailable", "etcd did not answer within {} s",
                                         to_seconds(kBarrierTimeout)))};
  }
  if (request.kind == Kind::kAcceptStore) {
    // Only a node can show that this store is a former one, and an acceptance cannot be undone.
    if (!state_.get_monitor().hears_any_node()) {
      return age < kBarrierTimeout ? std::nullopt : std::optional(create_no_node_reply());
    }
    verifier_.accept_store();
  }
  if (!mirror.is_verified()) {
    if (age < (operation.restoration ? kOperationTimeout : kBarrierTimeout)) return std::nullopt;
    return Reply{503,
                 format_error(Error("unavailable",
                                    "etcd is not yet verified against the nodes' state, which "
                                    "needs most cabinets and nodes; if they are lost for good, run "
                                    "`vmesh cluster accept-store`"))};
  }
  if (verifier_.is_bootstrapping() && !operation.restoration) {
    if (age < kBarrierTimeout) return std::nullopt;
    return Reply{
        503,
        format_error(Error(
            "unavailable",
            "etcd has no channel, and may have lost its data: nodes in {} cabinets "
            "must report first, and so must every configured controller and a node of its cabinet; "
            "if the cluster is new, start them or run `vmesh cluster accept-store`",
            kReplicaCount))};
  }
  if (request.kind == Kind::kGetBackup) return Reply{200, format_backup(mirror, operation.page)};
  if (request.kind == Kind::kListChannels)
    return Reply{200, format_channel_list(mirror, operation.page)};
  if (age >= kOperationTimeout) {
    return Reply{503,
                 format_error(Error("unavailable",
                                    "etcd or the channel's replicas did not answer within {} s; "
                                    "the request may still take effect",
                                    to_seconds(kOperationTimeout)))};
  }
  if (request.kind == Kind::kAcceptStore) return advance_acceptance(operation);
  if (operation.restoration) return advance_restoration(*operation.restoration);
  // The other cabinets may be using a second etcd.
  operation.has_heard_majority |= !state_.get_monitor().is_degraded();
  // A creation that cannot be placed has its own error.
  const bool lacks_cabinets = request.kind == Kind::kCreateChannel &&
                              state_.get_monitor().get_up_cabinet_count() < kReplicaCount;
  if (!operation.has_heard_majority && !lacks_cabinets) {
    if (age < kBarrierTimeout) return std::nullopt;
    return Reply{503,
                 format_error(Error("unavailable",
                                    "this controller does not hear most cabinets; ask another, or "
                                    "run `vmesh cluster accept-store` if they are lost"))};
  }
  if (request.kind == Kind::kSetLifecycle) return advance_lifecycle_change(operation);
  if (request.kind == Kind::kFinalizeUpgrade) return advance_upgrade();
  if (!mirror.can_write_channel(request.channel)) return std::nullopt;
  const pb::ChannelRecord* stored = mirror.find_channel(request.channel);
  if (request.kind == Kind::kCreateChannel) return advance_creation(operation, stored);
  if (request.kind == Kind::kRecoverChannel) return advance_recovery(operation, stored);
  if (request.kind == Kind::kRotateKey) return advance_rotation(operation, stored);
  if (request.kind == Kind::kEndBroadcast) return advance_end(operation, stored);
  return advance_deletion(operation, stored);
}

std::optional<AdminService::Reply> AdminService::advance_creation(Operation& operation,
                                                                  const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  pb::ChannelRecord& target =
      operation.target.value();  // NOLINT(bugprone-unchecked-optional-access)
  if (operation.key.adopt_key(stored)) operation.key.set_key(target);
  if (is_same_channel(stored, target)) {
    if (!std::exchange(operation.was_stored, true)) operation.placement_time = context_.get_time();
    if (!stored->config().initialized()) return await_replicas(operation, *stored);
    return Reply{200, format_stream_key(stored->config(), operation.key.get_key())};
  }
  if (is_established(stored)) {
    return Reply{409, format_error(Error("channel_exists", "channel={} already exists", name))};
  }
  if (operation.was_stored) {
    return Reply{409,
                 format_error(Error("conflict", "a concurrent request replaced channel={}", name))};
  }
  const StoreMirror& mirror = state_.get_mirror();
  if (const std::optional<Error> error = find_capacity_error(mirror, stored)) {
    return Reply{507, format_error(*error)};
  }
  // A new cluster has nothing to roll back to.
  if (mirror.get_channels().empty()) {
    restore_protocol_level(state_, get_highest_protocol_level(state_));
  }
  // This also replaces an unfinished creation, whose stream key no client has.
  set_next_generation(*target.mutable_config(), stored);
  std::ignore = assign_retention(*target.mutable_config(), state_.get_load_model());
  return write_placement(operation, target);
}

std::optional<AdminService::Reply> AdminService::advance_recovery(Operation& operation,
                                                                  const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  if (!is_established(stored) ||
      (operation.target && !is_same_channel(stored, *operation.target))) {
    return Reply{404, format_unknown_channel(name)};
  }
  if (operation.sealed_number != 0 && stored->config().initialized()) {
    const pb::ChannelConfig& config = stored->config();
    if (config.membership().number() >= operation.sealed_number && !config.membership().sealed()) {
      return create_recovery_reply(config);
    }
  }
  // Replicas may have returned while the placement waited for cabinets or lost a compare-and-swap.
  if (operation.target && stored->config().initialized() &&
      stored->config().generation() < operation.target->config().generation()) {
    operation.target.reset();
  }
  if (!operation.target) {
    std::optional<Reply> refusal = plan_recovery(operation, *stored);
    if (!operation.target) return refusal;
    operation.placement_time = context_.get_time();
  }
  const std::uint32_t generation = stored->config().generation();
  if (generation < operation.target->config().generation()) {
    // A concurrent request may have rotated the key.
    operation.target->set_first_stream_key_hash(stored->first_stream_key_hash());
    copy_stream_key(stored->config(), *operation.target->mutable_config());
    return write_placement(operation, *operation.target);
  }
  if (!stored->config().initialized()) return await_replicas(operation, *stored);
  return create_recovery_reply(stored->config());
}

AdminService::Reply AdminService::create_recovery_reply(const pb::ChannelConfig& config) {
  return {200,
          nlohmann::json{{"channel", config.name()}, {"generation", config.generation()}}.dump()};
}

std::optional<AdminService::Reply> AdminService::plan_recovery(Operation& operation,
                                                               const pb::ChannelRecord& stored) {
  const pb::ChannelConfig& config = stored.config();
  if (!config.initialized()) {
    operation.target = create_recovery_record(stored);  // Continues another request's recovery.
    return std::nullopt;
  }
  const auto get_report = [&](const NodeId& node_id) -> const pb::ReplicaReport& {
    return state_.get_reports().get_replica(config.id(), node_id);
  };
  const auto has_answered = [&](const NodeId& id) { return get_report(id).channel_id() != 0; };
  const auto& replicas = config.membership().replicas();
  query_replicas(operation, config);
  if (!operation.query_time) operation.query_time = context_.get_time();
  if (context_.get_time() - *operation.query_time < kReplicaQueryDuration) return std::nullopt;

  // An unfinished joint phase is aborted without an operator, so only the old set counts.
  const auto is_majority = [&](auto property) {
    return 2 * std::ranges::count_if(replicas, property, get_report) > replicas.size();
  };
  const bool can_reconcile = !config.membership().sealed() &&
                             config.membership().survivors().empty() &&
                             std::ranges::all_of(replicas, [&](const NodeId& id) {
                               return has_answered(id) && !get_report(id).stopped();
                             });
  if (operation.sealed_number == 0 &&
      (is_majority(&pb::ReplicaReport::active) ||
       (can_reconcile && is_majority(&pb::ReplicaReport::intact)))) {
    return Reply{409, format_error(Error("channel_has_quorum",
                                         "channel={} needs no recovery: at least two of "
                                         "replicas=[{}] hold its logs and can continue",
                                         config.name(), fmt::join(replicas, ",")))};
  }
  // Silence may be this controller's own fault, unless the store confirms it.
  for (const NodeId& node_id : replicas) {
    const auto* node = state_.get_mirror().find_node(node_id);
    if (has_answered(node_id) || node == nullptr || node->record.down()) continue;
    return Reply{503, format_error(Error("unavailable",
                                         "replica={} of channel={} neither answers nor is marked "
                                         "down, so it may still hold the channel; try again",
                                         node_id, config.name()))};
  }
  if (is_excluded_replica_returning(config, state_.get_reports())) {
    const LoadModel::Node* node =
        state_.get_load_model().find_node(get_last_merge(config).excluded_replica());
    if (node != nullptr && !node->is_removed && !node->disk_unavailable) return std::nullopt;
  }
  // Two intact disks hold every acknowledged frame. The channel's owner merges their tails.
  if (is_majority(&pb::ReplicaReport::intact) &&
      !has_inconsistent_tails(config, state_.get_reports())) {
    pb::ChannelRecord record = stored;
    pb::Membership& membership = *record.mutable_config()->mutable_membership();
    if (!membership.sealed()) {
      const RepairStep step = seal_membership(membership);
      state_.write_channel(record, step);
    }
    operation.sealed_number = membership.number();
    return std::nullopt;
  }
  // Another controller may have changed the membership on reports that this one does not have yet.
  if (state_.get_membership_age(config.id()) < kReplicaQueryDuration) return std::nullopt;
  // A report from before the seal may not show the disk that the seal counted as intact.
  const auto has_outdated_report = [&](const NodeId& node_id) {
    const LoadModel::Node* node = state_.get_load_model().find_node(node_id);
    return has_answered(node_id) && !get_report(node_id).stopped() && node != nullptr &&
           !node->is_removed && !node->disk_unavailable &&
           get_report(node_id).sealed_membership_number() != config.membership().number();
  };
  if (config.membership().sealed() && std::ranges::any_of(replicas, has_outdated_report)) {
    return std::nullopt;
  }
  operation.sealed_number = 0;
  if (config.archives_size() >= kMaxArchiveCount) {
    return Reply{409, format_error(Error("too_many_recoveries",
                                         "channel={} retains the segments of {} earlier "
                                         "generations; wait until they expire",
                                         config.name(), kMaxArchiveCount))};
  }
  operation.target = create_recovery_record(stored);
  pb::ArchivedGeneration& archive =
      *operation.target->mutable_config()->mutable_archives()->rbegin();
  archive.set_retention_ms(context_.get_settings().archive_retention / 1ms);
  for (const NodeId& node_id : replicas) {
    const pb::ReplicaReport& report = get_report(node_id);
    if (report.has_last_session()) *archive.add_sessions() = report.last_session();
    if (has_answered(node_id)) archive.mutable_membership()->add_survivors(node_id);
  }
  return std::nullopt;
}

void AdminService::query_replicas(Operation& operation, const pb::ChannelConfig& config) {
  if (!operation.push_throttle.try_acquire(context_.get_time(), kPushInterval)) return;
  pb::ControlMessage query;
  query.set_replica_query(config.id());
  for (const NodeId& node_id : config.membership().replicas()) context_.send(node_id, query);
}

std::optional<AdminService::Reply> AdminService::advance_end(Operation& operation,
                                                             const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  if (!is_established(stored)) return Reply{404, format_unknown_channel(name)};
  if (!operation.target) operation.target = *stored;
  const pb::ChannelConfig& config = stored->config();
  const std::uint32_t end_count = operation.target->config().end_count() + 1;
  if (config.end_count() < end_count) {
    pb::ChannelRecord record = *stored;
    record.mutable_config()->set_end_count(end_count);
    state_.write_channel(record, {"broadcast_ended"});
    return std::nullopt;
  }
  for (const NodeId& node_id : config.membership().replicas()) {
    if (state_.get_reports().get_replica(config.id(), node_id).end_count() >= end_count) {
      return Reply{200, nlohmann::json{{"channel", name}, {"ended", true}}.dump()};
    }
  }
  query_replicas(operation, config);
  return std::nullopt;
}

std::optional<AdminService::Reply> AdminService::advance_deletion(Operation& operation,
                                                                  const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  if (!operation.target) {
    if (!is_established(stored)) return Reply{404, format_unknown_channel(name)};
    operation.target = *stored;
  }
  if (!is_same_channel(stored, *operation.target)) {
    return Reply{200, nlohmann::json{{"channel", name}, {"deleted", true}}.dump()};
  }
  operation.target = *stored;  // Its membership may have changed since an earlier attempt.
  state_.write_tombstone(stored->config(), {"channel_deleted"});
  return std::nullopt;
}

std::optional<AdminService::Reply> AdminService::advance_rotation(Operation& operation,
                                                                  const pb::ChannelRecord* stored) {
  const ControlRequest& request = operation.request;
  if (!is_established(stored)) return Reply{404, format_unknown_channel(request.channel)};
  if (!operation.target) operation.target = *stored;
  operation.key.adopt_key(stored);
  if (operation.key.is_key_of(*stored)) {
    const MonotonicTime now = context_.get_time();
    if (!operation.rotation_time) operation.rotation_time = now;
    if (now - *operation.rotation_time < kKeyPropagationDelay) return std::nullopt;
    return Reply{200, format_stream_key(stored->config(), operation.key.get_key())};
  }
  if (stored->config().stream_key_hash() != operation.target->config().stream_key_hash()) {
    return Reply{
        409, format_error(Error("conflict", "a concurrent request replaced the key of channel={}",
                                request.channel))};
  }
  pb::ChannelRecord record = *stored;
  record.set_first_stream_key_hash(get_first_key_hash(*stored));
  operation.key.set_key(record);
  state_.write_channel(record, {"stream_key_rotated"});
  return std::nullopt;
}

bool AdminService::finish_lifecycle_change() {
  const StoreMirror& mirror = state_.get_mirror();
  if (mirror.get_lifecycle().revision == finished_lifecycle_revision_) return true;
  const pb::LifecycleRecord& change = mirror.get_lifecycle().record;
  // An earlier era may have had later requests, which only the nodes' records show.
  if (get_version_era(change.version()) != mirror.get_era()) return true;
  bool is_complete = true;
  for (const NodeId& node_id : change.node_ids()) {
    const auto* node = mirror.find_node(node_id);
    if (node == nullptr || get_lifecycle_stamp(node->record.info()).second >= change.version())
      continue;
    pb::NodeRecord record = node->record;
    std::optional<RepairStep> step = set_lifecycle(record, change.lifecycle());
    if (!step) continue;
    is_complete = false;
    if (!mirror.can_write_node(node_id)) continue;
    context_.set_unix_time_ms(std::max(context_.get_unix_time_ms(), change.unix_time_ms()));
    state_.write_node(std::move(record), *std::move(step));
  }
  if (is_complete) finished_lifecycle_revision_ = mirror.get_lifecycle().revision;
  return is_complete;
}

// The guard reads every node, so one key serializes the requests: its write accepts a whole
// request.
std::optional<AdminService::Reply> AdminService::advance_lifecycle_change(
    const Operation& operation) {
  if (!finish_lifecycle_change()) return std::nullopt;
  const LifecycleChange& change = operation.lifecycle_change;
  StoreMirror& mirror = state_.get_mirror();
  const auto has_lifecycle = [&](const NodeId& node_id) {
    const auto* node = mirror.find_node(node_id);
    if (node == nullptr) return false;
    pb::NodeRecord record = node->record;
    return !set_lifecycle(record, change.lifecycle);
  };
  if (std::ranges::all_of(change.node_ids, has_lifecycle)) {
    return Reply{200, nlohmann::json{{"nodes", change.node_ids}}.dump()};
  }
  if (const std::optional<Error> error = check_lifecycle_change(change, mirror)) {
    return Reply{error->get_code() == "unknown_node" ? 404 : 409, format_error(*error)};
  }
  pb::LifecycleRecord record;
  record.mutable_node_ids()->Add(change.node_ids.begin(), change.node_ids.end());
  record.set_lifecycle(change.lifecycle);
  record.set_unix_time_ms(operation.request.unix_time_ms);
  mirror.write_lifecycle(std::move(record));
  return std::nullopt;
}

std::optional<AdminService::Reply> AdminService::advance_upgrade() {
  const std::uint32_t level = get_highest_protocol_level(state_);
  if (level == state_.get_mirror().get_protocol_level()) {
    return Reply{200, nlohmann::json{{"protocol_level", level}}.dump()};
  }
  if (const std::optional<Error> error = find_upgrade_error(state_, level)) {
    return Reply{409, format_error(*error)};
  }
  restore_protocol_level(state_, level);
  return std::nullopt;
}

std::optional<AdminService::Reply> AdminService::advance_restoration(Restoration& restoration) {
  try {
    std::optional<std::string> json =
        restoration.advance_writes(state_, verifier_, context_.get_time());
    if (!json) return std::nullopt;
    return Reply{200, *std::move(json)};
  } catch (const Error& error) {
    return Reply{400, format_error(error)};
  }
}

std::optional<AdminService::Reply> AdminService::await_replicas(Operation& operation,
                                                                const pb::ChannelRecord& stored) {
  const pb::ChannelConfig& config = stored.config();
  if (std::exchange(operation.placement_id, config.id()) != config.id())
    operation.active_ids.clear();
  std::set<NodeId> inactive;
  for (const NodeId& node_id : config.membership().replicas()) {
    if (!operation.active_ids.contains(node_id) &&
        !state_.get_reports().get_replica(config.id(), node_id).active()) {
      inactive.insert(node_id);
    }
  }
  if (inactive.empty()) {
    // Of the controllers that concurrently chose one standby cabinet, the last to write sees all.
    const StoreMirror& mirror = state_.get_mirror();
    if (mirror.get_revision() < mirror.get_channels().at(config.name()).revision)
      return std::nullopt;
    if (operation.slot_change_count < kMaxSlotChangeCount &&
        exceeds_slot_share(state_.get_load_model(), config)) {
      ++operation.slot_change_count;
      return write_placement(operation, stored);
    }
    pb::ChannelRecord record = stored;
    if (operation.spread_count < kMaxSpreadCount &&
        spread_primaries(state_.get_load_model(), record)) {
      ++operation.spread_count;
      state_.write_channel(record, {"primaries_spread"});
      return std::nullopt;
    }
    if (operation.correction_count < kMaxCorrectionCount) {
      if (auto step = restore_takeover_bound(record, state_.get_load_model())) {
        ++operation.correction_count;
        state_.write_channel(record, *std::move(step));
        return std::nullopt;
      }
    }
    record.mutable_config()->set_initialized(true);
    record.set_recovering(false);
    state_.write_channel(record, {stored.recovering() ? "channel_recovered" : "channel_created",
                                  fmt::format("generation={}, replicas=[{}]", config.generation(),
                                              fmt::join(config.membership().replicas(), ","))});
    return std::nullopt;
  }
  const MonotonicTime now = context_.get_time();
  const bool has_timed_out = now - operation.placement_time >= kActivationTimeout;
  bool has_failed = false;
  for (const NodeId& node_id : inactive) {
    if (!has_timed_out && state_.get_monitor().is_up(node_id)) continue;
    operation.avoided_nodes.insert(node_id);
    has_failed = true;
  }
  if (has_failed) return write_placement(operation, stored);
  if (operation.push_throttle.try_acquire(now, kPushInterval)) {
    state_.push_channel(config, inactive);
    // A replica announces its activation only once.
    pb::ControlMessage query;
    query.set_replica_query(config.id());
    for (const NodeId& node_id : inactive) context_.send(node_id, query);
  }
  return std::nullopt;
}

std::optional<AdminService::Reply> AdminService::write_placement(Operation& operation,
                                                                 pb::ChannelRecord record) {
  const MonotonicTime now = context_.get_time();
  // A new id, so that no replica of an earlier attempt counts for this one.
  record.mutable_config()->set_id(context_.generate_token());
  record.mutable_config()->set_generation(
      std::max(record.config().generation(), state_.get_min_new_generation()));
  const std::size_t cabinet_count = state_.get_monitor().get_up_cabinet_count();
  if (cabinet_count >= kReplicaCount &&
      place_channel(state_.get_load_model(), record, operation.avoided_nodes)) {
    operation.placement_time = now;
    operation.placement_id = record.config().id();
    operation.active_ids.clear();
    operation.push_throttle.reset();
    std::ignore = operation.push_throttle.try_acquire(now, kPushInterval);  // The commit pushes.
    state_.write_channel(record, {"channel_placed"});
    return std::nullopt;
  }
  if (const auto* stored = state_.get_mirror().find_channel(operation.request.channel)) {
    state_.get_load_model().set_channel(*stored);  // place_channel removed it.
  }
  if (now - operation.start_time < kCabinetWaitTimeout) return std::nullopt;
  return Reply{503, format_error(Error("insufficient_cabinets",
                                       "channel={} needs {} cabinets with a node whose disk is "
                                       "available; {} cabinets are up",
                                       operation.request.channel, kReplicaCount, cabinet_count))};
}

}  // namespace vmesh::control
