#include "control/channel_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "control/channel_update.h"
#include "control/tail_merge.h"
#include "core/channel.h"
#include "core/merges.h"
#include "core/stream_key.h"

namespace vmesh::control {
namespace {

// Replicas that have just restarted need this long to reconcile.
constexpr Duration kReplicaQueryDuration = 2s;

AdminReply create_recovery_reply(const pb::ChannelConfig& config) {
  return {200,
          nlohmann::json{{"channel", config.name()}, {"generation", config.generation()}}.dump()};
}

}  // namespace

std::optional<AdminReply> ChannelRecovery::advance_recovery(AdminOperation& operation,
                                                            const pb::ChannelRecord* stored) {
  const std::string& name = operation.request.channel;
  if (!is_established(stored) ||
      (operation.target && !is_same_channel(stored, *operation.target))) {
    return create_unknown_channel_reply(name);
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
    std::optional<AdminReply> refusal = plan_recovery(operation, *stored);
    if (!operation.target) return refusal;
    operation.placement_time = context_.get_time();
  }
  const std::uint32_t generation = stored->config().generation();
  if (generation < operation.target->config().generation()) {
    // A concurrent request may have rotated the key, or updated a setting.
    operation.target->set_first_stream_key_hash(stored->first_stream_key_hash());
    copy_stream_key(stored->config(), *operation.target->mutable_config());
    copy_settings(stored->config(), *operation.target->mutable_config());
    *operation.target->mutable_update_tokens() = stored->update_tokens();
    return creator_.write_placement(operation, *operation.target);
  }
  if (!stored->config().initialized()) return creator_.await_replicas(operation, *stored);
  return create_recovery_reply(stored->config());
}

std::optional<AdminReply> ChannelRecovery::plan_recovery(AdminOperation& operation,
                                                         const pb::ChannelRecord& stored) {
  const pb::ChannelConfig& config = stored.config();
  if (!config.initialized()) {
    operation.target = create_next_generation(stored);  // Continues another request's recovery.
    return std::nullopt;
  }
  const auto get_report = [&](const NodeId& node_id) -> const pb::ReplicaReport& {
    return state_.get_reports().get_replica(config.id(), node_id);
  };
  const auto has_answered = [&](const NodeId& id) { return get_report(id).channel_id() != 0; };
  const auto& replicas = config.membership().replicas();
  operation.query_replicas(context_, config.id(), config.membership());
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
    return create_error_reply(409, Error("channel_has_quorum",
                                         "channel={} needs no recovery: at least two of "
                                         "replicas=[{}] hold its logs and can continue",
                                         config.name(), fmt::join(replicas, ",")));
  }
  // Silence may be this controller's own fault, unless the store confirms it.
  for (const NodeId& node_id : replicas) {
    const auto* node = state_.get_mirror().find_node(node_id);
    if (has_answered(node_id) || node == nullptr || node->record.down()) continue;
    return create_error_reply(503, Error("unavailable",
                                         "replica={} of channel={} neither answers nor is marked "
                                         "down, so it may still hold the channel; try again",
                                         node_id, config.name()));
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
    return create_error_reply(409, Error("too_many_recoveries",
                                         "channel={} retains the segments of {} earlier "
                                         "generations; wait until they expire",
                                         config.name(), kMaxArchiveCount));
  }
  operation.target = create_next_generation(stored);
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

}  // namespace vmesh::control
