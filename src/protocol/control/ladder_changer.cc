#include "control/ladder_changer.h"

#include <algorithm>

#include "control/channel_update.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

constexpr Duration kQueryTimeout = 2s;
// Above every `channel end`, also one that the logs have applied and a restored store has lost.
constexpr std::uint32_t kFinalEndCount = 3U << 30U;

pb::ChannelRecord retire_generation(const pb::ChannelRecord& stored) {
  pb::ChannelRecord record = create_next_generation(stored);
  pb::ArchivedGeneration& archive = *record.mutable_config()->mutable_archives()->rbegin();
  *archive.mutable_voters() = stored.config().membership();
  archive.set_end_count(kFinalEndCount);
  return record;
}

}  // namespace

bool can_change_ladder(const pb::ChannelRecord& record) {
  const pb::ChannelConfig& config = record.config();
  const pb::Membership& membership = config.membership();
  // One archive remains for a recovery.
  return has_pending_settings(config) && config.initialized() && !membership.sealed() &&
         membership.next_replicas().empty() && membership.survivors().empty() &&
         config.archives_size() < kMaxArchiveCount - 1;
}

// An archive's merge is never verified, so the frames that only the excluded replica may hold would
// be lost, and the playlists from before the merge would never end.
bool LadderChanger::awaits_excluded_replica(const pb::ChannelConfig& config) const {
  const Duration retention =
      std::max(context_.get_settings().archive_retention, get_retention(config));
  return state_.get_membership_age(config.id()) < retention &&
         std::ranges::any_of(config.merges(), [&](const pb::Merge& merge) {
           const auto* node = state_.get_mirror().find_node(merge.excluded_replica());
           return merge.outcome() == pb::MERGE_OUTCOME_UNKNOWN && !merge.survivors().empty() &&
                  node != nullptr && node->record.info().lifecycle() != pb::LIFECYCLE_REMOVED;
         });
}

bool LadderChanger::advance_change(AdminOperation& operation, const pb::ChannelRecord& stored) {
  const pb::ChannelConfig& config = stored.config();
  if (config.generation() > operation.retired_generation.value_or(config.generation())) {
    return config.initialized() || creator_.await_replicas(operation, stored);
  }
  // Only the replicas may know of a deletion that a lost store confirmed, and a new generation
  // would outrank it.
  const auto has_uploaded = [&](const NodeId& node_id) { return state_.has_uploaded(node_id); };
  if (!can_change_ladder(stored) || !has_quorum(config.membership(), has_uploaded) ||
      awaits_excluded_replica(config)) {
    return true;
  }
  if (operation.request.kind != ControlRequest::Kind::kEndBroadcast) {
    const std::optional<bool> is_on_air = poll_on_air(operation, config);
    if (!is_on_air)
      return context_.get_time() - operation.query_time.value_or(kDistantPast) >= kQueryTimeout;
    if (*is_on_air) return true;
  }
  operation.retired_generation = config.generation();
  return creator_.write_placement(operation, retire_generation(stored)).has_value();
}

std::optional<bool> LadderChanger::poll_on_air(AdminOperation& operation,
                                               const pb::ChannelConfig& config) {
  const MonotonicTime query_time = operation.query_time.value_or(context_.get_time());
  operation.query_time = query_time;
  operation.query_replicas(context_, config.id(), config.membership());
  const ChannelReports& reports = state_.get_reports();
  bool is_on_air = false;
  const bool has_answers = has_quorum(config.membership(), [&](const NodeId& node_id) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
    if (!report.active() || reports.get_replica_time(config.id(), node_id) <= query_time)
      return false;
    is_on_air |= report.on_air();
    return true;
  });
  return has_answers ? std::optional(is_on_air) : std::nullopt;
}

}  // namespace vmesh::control
