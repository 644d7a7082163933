#include "control/channel_creator.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "control/channel_update.h"
#include "control/placement.h"
#include "control/slot_balance.h"
#include "control/upgrade.h"
#include "core/channel.h"
#include "core/write_stamp.h"

namespace vmesh::control {
namespace {

// Nodes that started with this controller need this long to report.
constexpr Duration kCabinetWaitTimeout = 3s;
constexpr Duration kActivationTimeout = 5s;
constexpr Duration kPushInterval = 500ms;
constexpr Duration kRetirementTimeout = 12s;  // A paused rendition ends within 8 s.
// Rounds of restore_takeover_bound per creation. Rebalancing corrects what remains.
constexpr int kMaxCorrectionCount = 8;
// Placements per creation that are repeated because their slot is crowded.
constexpr int kMaxSlotChangeCount = 4;
// Rounds of spread_primaries per creation.
constexpr int kMaxSpreadCount = 8;

void set_next_generation(pb::ChannelConfig& config, const pb::ChannelRecord* stored) {
  config.set_generation(stored == nullptr ? 0 : get_unused_generation(stored->config()));
  config.set_names_include_generation(true);
}

// True if `config` follows a change of the ladder, and can keep its replicas, which hold the
// archive. Otherwise new ones would copy it.
bool can_keep_replicas(const pb::ChannelConfig& config, const LoadModel& model,
                       const std::set<NodeId>& avoided_nodes) {
  return !config.archives().empty() && config.archives().rbegin()->has_voters() &&
         std::ranges::all_of(config.membership().replicas(), [&](const NodeId& node_id) {
           const LoadModel::Node* node = model.find_node(node_id);
           return node != nullptr && node->health == NodeHealth::kHealthy &&
                  !node->disk_unavailable && !avoided_nodes.contains(node_id);
         });
}

}  // namespace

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

pb::ChannelRecord create_next_generation(const pb::ChannelRecord& stored) {
  pb::ChannelRecord record = stored;
  record.set_recovering(true);
  record.clear_backfilling_replicas();
  record.clear_on_air();
  record.clear_live();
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
  if (has_pending_settings(config)) {
    for (pb::ArchivedGeneration& archive : *config.mutable_archives()) {
      if (!archive.renditions().empty()) continue;
      *archive.mutable_renditions() = config.renditions();
      for (pb::RenditionConfig& rendition : *archive.mutable_renditions())
        rendition.clear_candidates();
      archive.set_low_latency(config.low_latency());
    }
    apply_pending_settings(config);
  }
  config.clear_merges();
  config.clear_end_count();
  config.set_initialized(false);
  set_next_generation(config, &stored);
  return record;
}

std::optional<AdminReply> ChannelCreator::advance_creation(AdminOperation& operation,
                                                           const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  pb::ChannelRecord& target =
      operation.target.value();  // NOLINT(bugprone-unchecked-optional-access)
  if (operation.key.adopt_key(stored)) operation.key.set_key(target);
  if (is_same_channel(stored, target)) {
    if (!std::exchange(operation.was_stored, true)) operation.placement_time = context_.get_time();
    if (!stored->config().initialized()) return await_replicas(operation, *stored);
    return AdminReply{200, format_stream_key(stored->config(), operation.key.get_key())};
  }
  if (is_established(stored)) {
    return create_error_reply(409, Error("channel_exists", "channel={} already exists", name));
  }
  if (operation.was_stored) {
    return create_error_reply(409,
                              Error("conflict", "a concurrent request replaced channel={}", name));
  }
  const StoreMirror& mirror = state_.get_mirror();
  if (const std::optional<Error> error = find_capacity_error(mirror, stored)) {
    return create_error_reply(507, *error);
  }
  // A new cluster has nothing to roll back to.
  if (mirror.get_channels().empty()) std::ignore = finalize_upgrade(state_);
  // This also replaces an unfinished creation, whose stream key no client has.
  set_next_generation(*target.mutable_config(), stored);
  std::ignore = assign_retention(*target.mutable_config(), state_.get_load_model());
  return write_placement(operation, target);
}

std::optional<AdminReply> ChannelCreator::await_replicas(AdminOperation& operation,
                                                         const pb::ChannelRecord& stored) {
  const pb::ChannelConfig& config = stored.config();
  if (std::exchange(operation.placement_id, config.id()) != config.id()) {
    // Another operation wrote this placement, whose replicas get the whole timeout.
    operation.active_ids.clear();
    operation.placement_time = context_.get_time();
  }
  std::set<NodeId> inactive;
  for (const NodeId& node_id : config.membership().replicas()) {
    // The report may expire while the previous generation ends.
    if (state_.get_reports().get_replica(config.id(), node_id).active())
      operation.active_ids.insert(node_id);
    if (!operation.active_ids.contains(node_id)) inactive.insert(node_id);
  }
  if (inactive.empty()) {
    // Of the controllers that concurrently chose one standby cabinet, the last to write sees all.
    const StoreMirror& mirror = state_.get_mirror();
    if (mirror.get_revision() < mirror.get_channels().at(config.name()).revision)
      return std::nullopt;
    if (operation.slot_change_count < kMaxSlotChangeCount &&
        !can_keep_replicas(config, state_.get_load_model(), operation.avoided_nodes) &&
        exceeds_slot_share(state_.get_load_model(), config)) {
      ++operation.slot_change_count;
      return write_placement(operation, stored);
    }
    pb::ChannelRecord finished = stored;
    if (!finish_retirement(operation, finished)) return std::nullopt;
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
    const bool changes_ladder = is_changing_ladder(config);
    *record.mutable_config()->mutable_archives() = finished.config().archives();
    record.mutable_config()->set_initialized(true);
    record.set_recovering(false);
    state_.write_channel(record, {!stored.recovering() ? "channel_created"
                                  : changes_ladder     ? "ladder_changed"
                                                       : "channel_recovered",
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

bool ChannelCreator::finish_retirement(AdminOperation& operation, pb::ChannelRecord& record) {
  auto& archives = *record.mutable_config()->mutable_archives();
  if (archives.empty() || !archives.rbegin()->has_voters()) return true;
  pb::ArchivedGeneration& archive = *archives.rbegin();
  const auto get_report = [&](const NodeId& node_id) -> const pb::ReplicaReport& {
    return state_.get_reports().get_replica(archive.id(), node_id);
  };
  const auto has_ended = [&](const NodeId& node_id) {
    const pb::ReplicaReport& report = get_report(node_id);
    return report.retired() && !report.on_air() && report.end_count() >= archive.end_count();
  };
  const auto is_fenced = [&](const NodeId& node_id) {
    return get_report(node_id).retired() || is_member(record.config().membership(), node_id) ||
           state_.get_load_model().get_health(node_id) == NodeHealth::kDown;
  };
  if (has_quorum(archive.voters(), has_ended)) {
    operation.query_statuses(context_, archive.id(), record.config().version(), archive.voters());
    for (const auto& [node_id, status] : operation.replies) {
      if (!has_ended(node_id) || status.logs().empty()) continue;
      *archive.mutable_sessions() = status.logs(kFrameLog).tail().epoch_start().closed_sessions();
      if (get_report(node_id).has_last_session())
        *archive.add_sessions() = get_report(node_id).last_session();
      archive.clear_voters();
      if (archive.sessions().empty()) archives.RemoveLast();
      return true;
    }
  }
  // The voters may hold acknowledged frames that no segment has, so only an operator gives them up.
  const bool is_forced = operation.request.kind == ControlRequest::Kind::kRecoverChannel &&
                         operation.request.request_id != 0;
  if (!is_forced || context_.get_time() - operation.start_time < kRetirementTimeout ||
      !has_quorum(archive.voters(), is_fenced)) {
    operation.query_replicas(context_, archive.id(), archive.voters());
    return false;
  }
  // The voters have failed, so the archive becomes a recovery's.
  for (const NodeId& node_id : archive.voters().replicas()) {
    if (get_report(node_id).has_last_session())
      *archive.add_sessions() = get_report(node_id).last_session();
  }
  archive.clear_voters();
  archive.clear_end_count();
  return true;
}

std::optional<AdminReply> ChannelCreator::write_placement(AdminOperation& operation,
                                                          pb::ChannelRecord record) {
  const MonotonicTime now = context_.get_time();
  // A new id, so that no replica of an earlier attempt counts for this one.
  record.mutable_config()->set_id(context_.generate_token());
  record.mutable_config()->set_generation(
      std::max(record.config().generation(), state_.get_min_new_generation()));
  const std::size_t cabinet_count = state_.get_monitor().get_up_cabinet_count();
  if (cabinet_count >= kReplicaCount &&
      place_channel(
          state_.get_load_model(), record, operation.avoided_nodes,
          can_keep_replicas(record.config(), state_.get_load_model(), operation.avoided_nodes))) {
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
  return create_error_reply(503, Error("insufficient_cabinets",
                                       "channel={} needs {} cabinets with a node whose disk is "
                                       "available; {} cabinets are up",
                                       operation.request.channel, kReplicaCount, cabinet_count));
}

}  // namespace vmesh::control
