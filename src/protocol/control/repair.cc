#include "control/repair.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "control/channel_activity.h"
#include "control/node_choice.h"
#include "control/placement.h"
#include "core/channel.h"
#include "core/merges.h"
#include "core/topology.h"

namespace vmesh::control {
namespace {

// One outage suppresses a node for 8 s after its return, and many for at most 68 s.
constexpr double kPenaltyPerOutage = 1;
constexpr double kMaxPenalty = 8;
constexpr double kReusePenalty = 0.75;
constexpr Duration kPenaltyHalfLife = 20s;
// Time for another controller to read a suspicion, and to clear it.
constexpr Duration kSuspicionDuration = 1s;
// Writes per max_down_timeout. A restart of every controller loses the time since the last one.
constexpr int kDownDurationWriteCount = 4;

constexpr Duration kJointPhaseTimeout = 40s;
constexpr int kMaxFailedReplicaCount = 16;
// A replica moves to restore three zones only while its target copies fewer than this many.
constexpr int kMaxSpreadRepairCount = 4;
// Bounds the writes of a broadcaster that keeps reconnecting.
constexpr Duration kMinOnAirRecordAge = 30s;
constexpr double kFrameRateTolerance = 0.2;
constexpr double kMaxFramesPerSecond = 1000;
constexpr double kHandoverUtilization = 0.8;  // Of the cores that a primary asks a standby for.

using NodeIds = google::protobuf::RepeatedPtrField<std::string>;

double get_flap_penalty(const pb::NodeRecord& record, const NodeObservation& observation) {
  return record.flap_penalty() *
         std::exp2(-to_seconds(observation.record_age) / to_seconds(kPenaltyHalfLife));
}

RepairStep create_node_step(pb::NodeRecord& record, std::string_view name, double penalty) {
  record.set_flap_penalty(penalty);
  return {name, fmt::format("node={}, flap_penalty={:.2f}", record.info().id(), penalty)};
}

std::optional<RepairStep> record_down_duration(pb::NodeRecord& record,
                                               const NodeObservation& observation) {
  if (get_down_duration(record, {}) >= observation.max_down_timeout ||
      observation.record_age < observation.max_down_timeout / kDownDurationWriteCount) {
    return std::nullopt;
  }
  record.set_down_duration_ms(get_down_duration(record, observation.record_age) / 1ms);
  return RepairStep{"node_still_down", fmt::format("node={}, down_duration_ms={}",
                                                   record.info().id(), record.down_duration_ms())};
}

void remove_node(NodeIds& node_ids, const NodeId& node_id) {
  node_ids.erase(std::remove(node_ids.begin(), node_ids.end(), node_id), node_ids.end());
}

// Returns the first node of `left` that `right` lacks, or an empty id.
NodeId find_difference(const NodeIds& left, const NodeIds& right) {
  const auto node_id = std::find_if(left.begin(), left.end(),
                                    [&](const NodeId& id) { return !contains_node(right, id); });
  return node_id == left.end() ? NodeId() : *node_id;
}

RepairStep advance_membership(pb::Membership& membership, std::string_view name,
                              const NodeId& old_member, const NodeId& new_member) {
  // A replica that a merge excluded stays so until it is replaced, and therefore gives no vote.
  const NodeIds survivors =
      contains_node(membership.replicas(), old_member) ? membership.survivors() : NodeIds();
  increment_membership_number(membership);
  *membership.mutable_survivors() = survivors;
  return {name, fmt::format("old_member={}, new_member={}, membership_number={}", old_member,
                            new_member, membership.number())};
}

std::optional<RepairStep> leave_joint_phase(pb::ChannelRecord& record, const LoadModel& model,
                                            const ChannelReports& reports,
                                            const MembershipObservation& observation) {
  pb::Membership& membership = *record.mutable_config()->mutable_membership();
  const NodeId old_member = find_difference(membership.replicas(), membership.next_replicas());
  const NodeId new_member = find_difference(membership.next_replicas(), membership.replicas());
  const pb::ReplicaReport& report = reports.get_replica(record.config().id(), new_member);
  if (report.active() && report.reconciled_membership_number() == membership.number()) {
    *membership.mutable_replicas() = membership.next_replicas();
    // Any former member may hold the only copy of a segment, so none is dropped before a backfill
    // ends. A node appears at most once, which bounds the list.
    remove_node(*membership.mutable_retiring_replicas(), new_member);
    membership.add_retiring_replicas(old_member);
    remove_node(*record.mutable_backfilling_replicas(), old_member);
    record.add_backfilling_replicas(new_member);
    record.clear_failed_replicas();
    return advance_membership(membership, "replica_replaced", old_member, new_member);
  }
  const LoadModel::Node* joining_node = model.find_node(new_member);
  const bool is_blocked = std::ranges::any_of(membership.next_replicas(),
                                              [&](const NodeId& id) {
                                                return model.get_health(id) == NodeHealth::kDown;
                                              }) ||
                          joining_node->disk_unavailable ||
                          joining_node->process_token != membership.joining_process_token();
  if (!is_blocked && observation.membership_age < kJointPhaseTimeout) return std::nullopt;
  if (record.failed_replicas_size() == kMaxFailedReplicaCount)
    record.mutable_failed_replicas()->DeleteSubrange(0, 1);
  record.add_failed_replicas(new_member);
  return advance_membership(membership, "replica_replacement_aborted", old_member, new_member);
}

// A `target` must have space for the channel in the long run, so that the move causes no other one.
std::optional<RepairStep> enter_joint_phase(pb::ChannelRecord& record, const LoadModel& model,
                                            const ChannelReports& reports, const NodeId& old_member,
                                            const NodeId& target = {}) {
  pb::ChannelConfig& config = *record.mutable_config();
  for (const NodeId& node_id : config.membership().replicas()) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
    if (node_id != old_member &&
        (model.get_health(node_id) > NodeHealth::kSuppressed || !is_voting(config, report))) {
      return std::nullopt;
    }
  }
  const ReplicaSize size = get_replica_size(config, reports);
  const std::optional<NodeId> new_member =
      target.empty() ? choose_replacement_replica(model, record, old_member, size) : target;
  if (!new_member ||
      (!target.empty() && !model.find_node(target)->has_unreserved_space(size.demand_bytes))) {
    return std::nullopt;
  }
  record.set_repair_bytes(size.stored_bytes);
  pb::Membership& membership = *config.mutable_membership();
  RepairStep step =
      advance_membership(membership, "replica_replacement_started", old_member, *new_member);
  for (const NodeId& node_id : membership.replicas()) {
    membership.add_next_replicas(node_id == old_member ? *new_member : node_id);
  }
  update_same_zone_replicas(membership, model);
  membership.set_joining_process_token(model.find_node(*new_member)->process_token);
  return step;
}

// Moves one of two replicas in a zone to a third zone, once one has a healthy node.
std::optional<RepairStep> spread_replicas(pb::ChannelRecord& record, const LoadModel& model,
                                          const ChannelReports& reports) {
  const pb::Membership& membership = record.config().membership();
  const LoadModel::Node* paired = find_same_zone_replica(membership, model);
  if (paired == nullptr || !membership.retiring_replicas().empty() ||
      model.count_zones(NodeHealth::kHealthy) < 2) {
    return std::nullopt;
  }
  const std::vector<const LoadModel::Node*> replicas = find_nodes(model, membership.replicas());
  const bool has_one_zone = std::ranges::all_of(
      replicas, [&](const LoadModel::Node* node) { return node->shares_zone(*paired); });
  if (!has_one_zone && model.count_zones(NodeHealth::kHealthy) < kMinZoneCount) return std::nullopt;
  const std::optional<NodeId> target_id = choose_replacement_replica(
      model, record, paired->id, get_replica_size(record.config(), reports));
  const LoadModel::Node* target = target_id ? model.find_node(*target_id) : nullptr;
  if (target == nullptr || target->health != NodeHealth::kHealthy ||
      target->repair_count >= kMaxSpreadRepairCount ||
      std::ranges::any_of(
          replicas, [&](const LoadModel::Node* node) { return node->shares_zone(*target); })) {
    return std::nullopt;
  }
  return move_replica(record, model, reports, paired->id, target->id);
}

bool is_off_air(const pb::ChannelConfig& config, const ChannelReports& reports) {
  const ChannelActivity activity = get_channel_activity(config, reports);
  return !activity.replica_ids.empty() && !activity.is_on_air;
}

// Returns the lease holder, or null without a recent report. A report outranks a mark of down,
// which is cleared only some time after the node's return. Off air, the lease is vacant, and the
// first healthy candidate counts as its holder.
const NodeId* find_holder(const pb::ChannelConfig& config, LogNumber number, const LoadModel& model,
                          const ChannelReports& reports) {
  if (const auto* primary = reports.find_primary({config.id(), number})) return &primary->node_id;
  if (!is_off_air(config, reports)) return nullptr;
  for (const NodeId& node_id : get_rendition(config, number).candidates()) {
    if (model.get_health(node_id) == NodeHealth::kHealthy) return &model.find_node(node_id)->id;
  }
  return nullptr;
}

// Rebuilds the candidates of `rendition`, which is part of `record`.
void rebuild_candidates(const pb::ChannelRecord& record, pb::RenditionConfig& rendition,
                        const NodeId* holder, bool is_vacant, const LoadModel& model) {
  std::vector<NodeId> previous(rendition.candidates().begin(), rendition.candidates().end());
  // A suppressed first standby stays if the healthy cabinets are at the takeover bound, or busy.
  const bool retains_standby = holder != nullptr && previous.size() > 1 && previous[0] == *holder &&
                               model.get_health(previous[1]) == NodeHealth::kSuppressed &&
                               !model.find_node(previous[1])->is_draining &&
                               !has_healthy_standby_capacity(model, record, rendition);
  // A deposed primary ranks last: it may be on a link that flaps.
  if (holder != nullptr && !previous.empty() && previous.front() != *holder) {
    std::rotate(previous.begin(), previous.begin() + 1, previous.end());
  }
  rendition.clear_candidates();
  bool requires_new_zone = false;
  const auto append = [&](const NodeId& node_id) {
    const LoadModel::Node* node = model.find_node(node_id);
    if (node == nullptr || rendition.candidates_size() == kCandidateCount) return;
    for (const LoadModel::Node* other : find_nodes(model, rendition.candidates())) {
      if (other->cabinet_index == node->cabinet_index) return;
      if (requires_new_zone && other->shares_zone(*node)) return;
    }
    rendition.add_candidates(node_id);
  };
  const auto append_previous = [&](NodeHealth worst_health, bool includes_suppressed) {
    for (const NodeId& node_id : previous) {
      const NodeHealth health = model.get_health(node_id);
      if (health <= worst_health && (includes_suppressed || health != NodeHealth::kSuppressed)) {
        append(node_id);
      }
    }
  };
  const auto append_new = [&](NodeHealth worst_health) {
    while (rendition.candidates_size() < kCandidateCount) {
      const auto node_id =
          choose_candidate(model, record, rendition, worst_health, requires_new_zone);
      if (!node_id) return;
      rendition.add_candidates(*node_id);
    }
  };

  if (holder != nullptr) append(*holder);
  // If the holder is unknown, any candidate that is not down may be the holder.
  for (const NodeId& node_id : previous) {
    if (holder == nullptr && model.get_health(node_id) != NodeHealth::kDown &&
        !(is_vacant && model.find_node(node_id)->is_draining)) {
      append(node_id);
    }
  }
  for (const bool is_first_pass : {true, false}) {
    requires_new_zone = is_first_pass;
    if (retains_standby) append(previous[1]);
    append_previous(NodeHealth::kSilent, /*includes_suppressed=*/false);
    append_new(NodeHealth::kHealthy);
    append_previous(NodeHealth::kSilent, /*includes_suppressed=*/true);
    append_new(NodeHealth::kSuppressed);
  }
  append_previous(NodeHealth::kDown, /*includes_suppressed=*/true);
}

std::optional<RepairStep> replace_first_standby(pb::RenditionConfig& rendition,
                                                const std::optional<NodeId>& standby,
                                                const LoadModel& model) {
  if (!standby) return std::nullopt;
  set_first_standby(rendition, *standby, model);
  return RepairStep{"standby_rebalanced", format_candidates(rendition)};
}

// True if `node` would offer the cores that a primary asks for a rendition of `cost`.
bool accepts_handover(const LoadModel::Node& node, Microcores cost) {
  return node.health == NodeHealth::kHealthy && !node.is_draining && !node.needs_evacuation &&
         static_cast<double>(node.loads[Basis::kOnAir].primary_load) +
                 static_cast<double>(cost) / kHandoverUtilization <=
             static_cast<double>(node.budget) / kEncoderBudgetFraction;
}

// Returns null if a standby of `rendition` accepts a handover, or no other node does.
const LoadModel::Node* find_handover_target(const pb::ChannelRecord& record,
                                            const pb::RenditionConfig& rendition,
                                            const LoadModel& model) {
  const Microcores cost = get_rendition_cost(record, rendition);
  const std::int64_t uplink_bps = get_primary_uplink_bps(record.config(), rendition);
  const LoadModel::Node* primary = model.find_node(rendition.candidates(0));
  const LoadModel::Node* target = nullptr;
  for (const LoadModel::Node& node : model.get_nodes()) {
    if (!accepts_handover(node, cost) || &node == primary) continue;
    if (contains_node(rendition.candidates(), node.id)) return nullptr;
    if (node.shares_zone(*primary) || model.lacks_uplink(node, Basis::kOnAir, uplink_bps)) continue;
    if (target == nullptr ||
        get_utilization(node, Basis::kOnAir) < get_utilization(*target, Basis::kOnAir)) {
      target = &node;
    }
  }
  return target;
}

bool has_primary(const pb::ChannelConfig& config, const ChannelReports& reports) {
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    if (reports.find_primary({config.id(), number}) != nullptr) return true;
  }
  return false;
}

}  // namespace

ReplicaSize get_replica_size(const pb::ChannelConfig& config, const ChannelReports& reports) {
  std::uint64_t stored_bytes = 0;
  std::uint64_t demand_bytes = 0;
  for (const NodeId& node_id : config.membership().replicas()) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
    stored_bytes = std::max(stored_bytes, report.stored_bytes());
    demand_bytes = std::max(demand_bytes, report.demand_bytes());
  }
  return {static_cast<std::int64_t>(stored_bytes), static_cast<std::int64_t>(demand_bytes)};
}

std::string format_candidates(const pb::RenditionConfig& rendition) {
  return fmt::format("{}=[{}]", rendition.name(), fmt::join(rendition.candidates(), ","));
}

void increment_membership_number(pb::Membership& membership) {
  membership.set_number(membership.number() + 1);
  membership.clear_next_replicas();
  membership.clear_joining_process_token();
  membership.clear_sealed();
  membership.clear_survivors();
  membership.clear_same_zone_replicas();
}

bool is_voting(const pb::ChannelConfig& config, const pb::ReplicaReport& report) {
  return report.active() &&
         report.reconciled_membership_number() >= get_last_merge(config).membership_number();
}

Duration get_down_duration(const pb::NodeRecord& record, Duration record_age) {
  return std::chrono::milliseconds(record.down_duration_ms()) + record_age;
}

std::optional<RepairStep> clear_suspicion(pb::NodeRecord& record,
                                          const NodeObservation& observation) {
  if (!record.suspected() || observation.report_age >= observation.node_timeout / 2)
    return std::nullopt;
  record.set_suspected(false);
  return create_node_step(record, "node_heard", get_flap_penalty(record, observation));
}

std::optional<RepairStep> update_node_health(pb::NodeRecord& record,
                                             const NodeObservation& observation) {
  if (record.info().lifecycle() == pb::LIFECYCLE_REMOVED) return std::nullopt;
  const bool is_heard = observation.report_age < observation.node_timeout / 2;
  if (record.down()) {
    if (!is_heard) return record_down_duration(record, observation);
    record.set_down(false);
    record.clear_down_duration_ms();
    return create_node_step(record, "node_up", record.flap_penalty());
  }
  const double penalty = get_flap_penalty(record, observation);
  if (record.suspected()) {
    if (observation.report_age < observation.node_timeout ||
        observation.record_age < kSuspicionDuration) {
      return clear_suspicion(record, observation);
    }
    record.set_suspected(false);
    record.set_down(true);
    record.mutable_info()->set_suppressed(true);
    return create_node_step(record, "node_down",
                            std::min(kMaxPenalty, penalty + kPenaltyPerOutage));
  }
  // A recent write may be that of a controller that hears the node.
  if (std::min(observation.report_age, observation.record_age) >=
      observation.node_timeout - kSuspicionDuration) {
    record.set_suspected(true);
    return create_node_step(record, "node_suspected", penalty);
  }
  if (is_heard && observation.delivery_unavailable != record.info().delivery_unavailable()) {
    record.mutable_info()->set_delivery_unavailable(observation.delivery_unavailable);
    return create_node_step(
        record, observation.delivery_unavailable ? "node_delivery_down" : "node_delivery_up",
        penalty);
  }
  if (!record.info().suppressed() || record.info().lifecycle() != pb::LIFECYCLE_ACTIVE ||
      penalty >= kReusePenalty || !is_heard) {
    return std::nullopt;
  }
  record.mutable_info()->set_suppressed(false);
  return create_node_step(record, "node_stable", penalty);
}

std::optional<RepairStep> move_replica(pb::ChannelRecord& record, const LoadModel& model,
                                       const ChannelReports& reports, const NodeId& old_member,
                                       const NodeId& new_member) {
  const pb::ChannelConfig& config = record.config();
  const pb::Membership& membership = config.membership();
  const bool is_complete = std::ranges::all_of(membership.replicas(), [&](const NodeId& node_id) {
    return (node_id == old_member && new_member.empty()) ||
           reports.get_replica(config.id(), node_id).backfilled();
  });
  if (!is_complete || !membership.next_replicas().empty() ||
      !membership.retiring_replicas().empty()) {
    return std::nullopt;
  }
  return enter_joint_phase(record, model, reports, old_member, new_member);
}

std::optional<RepairStep> update_membership(pb::ChannelRecord& record, const LoadModel& model,
                                            const ChannelReports& reports,
                                            const MembershipObservation& observation) {
  pb::ChannelConfig& config = *record.mutable_config();
  pb::Membership& membership = *config.mutable_membership();
  if (membership.sealed()) return std::nullopt;
  if (!membership.next_replicas().empty()) {
    std::optional<RepairStep> step = leave_joint_phase(record, model, reports, observation);
    if (step) update_same_zone_replicas(membership, model);
    return step;
  }
  for (const NodeId& node_id : membership.replicas()) {
    if (!observation.is_lost(node_id) && !reports.get_replica(config.id(), node_id).stopped())
      continue;
    if (auto step = enter_joint_phase(record, model, reports, node_id)) return step;
  }
  for (const NodeId& node_id : membership.replicas()) {
    if (!observation.is_leaving(node_id)) continue;
    if (auto step = move_replica(record, model, reports, node_id)) return step;
  }
  for (const NodeId& node_id : membership.replicas()) {
    // One move at a time, unless that one cannot finish.
    if (!reports.get_replica(config.id(), node_id).lacks_space() ||
        !(record.backfilling_replicas().empty() ||
          contains_node(record.backfilling_replicas(), node_id))) {
      continue;
    }
    const std::optional<NodeId> target =
        choose_replacement_replica(model, record, node_id, get_replica_size(config, reports));
    if (!target) continue;
    if (auto step = enter_joint_phase(record, model, reports, node_id, *target)) return step;
  }
  if (auto step = spread_replicas(record, model, reports)) return step;
  const auto has_backfilled = [&](const NodeId& node_id) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
    return report.active() && report.backfilled();
  };
  if (membership.retiring_replicas().empty() ||
      !std::ranges::all_of(record.backfilling_replicas(), has_backfilled)) {
    return std::nullopt;
  }
  RepairStep step{"replica_backfilled",
                  fmt::format("released=[{}]", fmt::join(membership.retiring_replicas(), ","))};
  membership.clear_retiring_replicas();
  record.clear_backfilling_replicas();
  record.clear_repair_bytes();
  return step;
}

std::optional<RepairStep> update_candidates(pb::ChannelRecord& record, LoadModel& model,
                                            const ChannelReports& reports) {
  std::vector<std::string> changes;
  LogId log_id{record.config().id(), kFrameLog};
  for (pb::RenditionConfig& rendition : *record.mutable_config()->mutable_renditions()) {
    ++log_id.number;
    const NodeIds previous = rendition.candidates();
    rebuild_candidates(record, rendition,
                       find_holder(record.config(), log_id.number, model, reports),
                       is_off_air(record.config(), reports), model);
    if (std::ranges::equal(previous, rendition.candidates())) continue;
    changes.push_back(format_candidates(rendition));
    model.set_channel(record);
  }
  if (changes.empty()) return std::nullopt;
  return RepairStep{"candidates_changed", fmt::to_string(fmt::join(changes, ", "))};
}

std::optional<RepairStep> regroup_vacant_ladder(pb::ChannelRecord& record, LoadModel& model,
                                                const ChannelReports& reports) {
  const pb::ChannelConfig& config = record.config();
  if (record.on_air() || has_primary(config, reports) || !is_off_air(config, reports) ||
      !regroup_primaries(model, record)) {
    return std::nullopt;
  }
  return RepairStep{"ladder_regrouped", "to=" + config.renditions(0).candidates(0)};
}

std::optional<RepairStep> assign_retention(pb::ChannelConfig& config, const LoadModel& model) {
  if (config.retention_ms() != 0) return std::nullopt;
  const std::optional<std::uint64_t> retention_ms = model.find_median_retention_ms();
  if (!retention_ms) return std::nullopt;
  config.set_retention_ms(*retention_ms);
  return RepairStep{"retention_assigned", fmt::format("retention_ms={}", config.retention_ms())};
}

bool is_on_air(const pb::ChannelConfig& config, const ChannelReports& reports) {
  return has_primary(config, reports) || get_channel_activity(config, reports).is_on_air;
}

std::optional<RepairStep> update_on_air(pb::ChannelRecord& record, const ChannelReports& reports,
                                        Duration record_age) {
  if (is_on_air(record.config(), reports) == record.on_air() ||
      (record.on_air() &&
       (record_age < kMinOnAirRecordAge || !is_off_air(record.config(), reports)))) {
    return std::nullopt;
  }
  record.set_on_air(!record.on_air());
  // These save further writes.
  std::ignore = update_live(record, reports);
  std::ignore = update_frame_rate(record, reports);
  std::ignore = update_idle_renditions(record, reports);
  return RepairStep{record.on_air() ? "budget_reserved" : "budget_released"};
}

std::optional<RepairStep> update_live(pb::ChannelRecord& record, const ChannelReports& reports) {
  const ChannelActivity activity = get_channel_activity(record.config(), reports);
  const auto is_active = [&](const NodeId& id) { return contains_node(activity.replica_ids, id); };
  if (activity.is_on_air == record.live() || !has_quorum(record.config().membership(), is_active))
    return std::nullopt;
  record.set_live(activity.is_on_air);
  return RepairStep{record.live() ? "channel_live" : "channel_off_air"};
}

std::uint32_t find_idle_mask(const pb::ChannelRecord& record, const ChannelReports& reports) {
  std::uint32_t mask = get_idle_mask(record);
  for (LogNumber number = kSourceLog + 1; number < get_log_count(record.config()); ++number) {
    const ChannelReports::Primary* primary = reports.find_primary({record.config().id(), number});
    if (primary == nullptr) continue;
    const std::uint32_t bit = 1U << (number - kSourceLog);
    if (primary->report.idle()) {
      mask |= bit;
    } else if (primary->report.paused() || primary->report.cores() > 0) {
      mask &= ~bit;
    }
  }
  return mask;
}

std::optional<RepairStep> update_idle_renditions(pb::ChannelRecord& record,
                                                 const ChannelReports& reports) {
  if (!record.on_air()) record.clear_idle_rendition_mask();
  const std::uint32_t mask = find_idle_mask(record, reports);
  if (!record.on_air() || mask == get_idle_mask(record)) return std::nullopt;
  record.set_idle_rendition_mask(mask);
  return RepairStep{"budget_changed", fmt::format("idle_rendition_mask={:#b}", mask)};
}

std::optional<RepairStep> update_frame_rate(pb::ChannelRecord& record,
                                            const ChannelReports& reports) {
  double reported_rate = 0;
  for (LogNumber number = kSourceLog; number < get_log_count(record.config()); ++number) {
    const std::uint32_t cost_us = get_rendition(record.config(), number).cpu_us_per_frame();
    const ChannelReports::Primary* primary = reports.find_primary({record.config().id(), number});
    if (primary == nullptr || cost_us == 0) continue;
    reported_rate = std::max(reported_rate, primary->report.cores() * 1e6 / cost_us);
  }
  reported_rate = std::min(reported_rate, kMaxFramesPerSecond);
  const double rate =
      record.frames_per_second() > 0 ? record.frames_per_second() : kDefaultFramesPerSecond;
  if (reported_rate <= 0 || std::abs(reported_rate - rate) <= kFrameRateTolerance * rate) {
    return std::nullopt;
  }
  record.set_frames_per_second(reported_rate);
  return RepairStep{"frame_rate_changed", fmt::format("frames_per_second={:.1f}", reported_rate)};
}

std::optional<NodeId> find_better_standby(const pb::ChannelRecord& record, LogNumber log_number,
                                          const LoadModel& model, const ChannelReports& reports) {
  const pb::RenditionConfig& rendition = get_rendition(record.config(), log_number);
  const NodeId* holder = find_holder(record.config(), log_number, model, reports);
  if (holder == nullptr || rendition.has_handover() ||
      rendition.candidates_size() != kCandidateCount || rendition.candidates(0) != *holder ||
      model.get_health(rendition.candidates(1)) > NodeHealth::kSuppressed) {
    return std::nullopt;
  }
  return choose_better_standby(model, record, rendition);
}

std::optional<RepairStep> rebalance_standby(pb::ChannelRecord& record, LogNumber log_number,
                                            const LoadModel& model, const ChannelReports& reports) {
  return replace_first_standby(
      *record.mutable_config()->mutable_renditions(static_cast<int>(log_number - kSourceLog)),
      find_better_standby(record, log_number, model, reports), model);
}

std::optional<RepairStep> replace_full_standby(pb::ChannelRecord& record, const LoadModel& model,
                                               const ChannelReports& reports) {
  LogId log_id{record.config().id(), kFrameLog};
  for (pb::RenditionConfig& rendition : *record.mutable_config()->mutable_renditions()) {
    ++log_id.number;
    const ChannelReports::Primary* primary = reports.find_primary(log_id);
    if (primary == nullptr || !primary->report.paused() || !primary->report.on_air() ||
        rendition.has_handover() || rendition.candidates_size() != kCandidateCount ||
        rendition.candidates(0) != primary->node_id ||
        model.get_health(primary->node_id) == NodeHealth::kDown) {
      continue;
    }
    const LoadModel::Node* target = find_handover_target(record, rendition, model);
    if (target == nullptr) continue;
    // The target is the second standby, unless it replaces the first.
    const NodeId first_id = rendition.candidates(1);
    set_first_standby(rendition, target->id, model);
    if (rendition.candidates(2) == first_id) rendition.mutable_candidates()->SwapElements(1, 2);
    return RepairStep{"candidates_changed", format_candidates(rendition)};
  }
  return std::nullopt;
}

std::optional<RepairStep> restore_takeover_bound(pb::ChannelRecord& record, LoadModel& model) {
  std::optional<RepairStep> last_step;
  for (pb::RenditionConfig& rendition : *record.mutable_config()->mutable_renditions()) {
    if (!exceeds_takeover_bound(model, record, rendition)) continue;
    if (std::optional<RepairStep> step = replace_first_standby(
            rendition, choose_better_standby(model, record, rendition), model)) {
      model.set_channel(record);
      last_step = std::move(step);
    }
  }
  return last_step;
}

}  // namespace vmesh::control
