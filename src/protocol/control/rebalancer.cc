#include "control/rebalancer.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "control/placement.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

using Node = LoadModel::Node;

constexpr Duration kMoveInterval = 5s;
constexpr Duration kMaxChannelCooldown = 60s;  // Since any change of the channel.
constexpr Duration kHandoverTimeout = 10s;
// A smaller difference, as a fraction of the encoder budget, is not worth an epoch.
constexpr double kMinUtilizationGap = 0.25;
constexpr int kMinReplicaCountGap = 3;

LogId get_log_id(const pb::ChannelRecord& record, int rendition_index) {
  return {record.config().id(), kSourceLog + static_cast<LogNumber>(rendition_index)};
}

}  // namespace

void Rebalancer::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (now < next_move_time_) return;
  // Controllers in phase would not see each other's moves, and would choose the same nodes.
  const Duration jitter(context_.generate_token() % (kMoveInterval / 4).count());
  next_move_time_ = now + kMoveInterval + jitter;
  const Fleet fleet = list_stable_nodes();
  if (fleet.nodes.empty()) return;
  const Duration cooldown = std::min(kMaxChannelCooldown, context_.get_settings().rebalance_delay);
  for (const auto& [name, entry] : state_.get_mirror().get_channels()) {
    const pb::ChannelConfig& config = entry.record.config();
    if (config.deleted() || !config.initialized() || now - entry.update_time < cooldown ||
        state_.get_monitor().get_channel_owner(config.id()) != context_.get_id() ||
        !state_.get_mirror().can_write_channel(name) ||
        !std::ranges::all_of(config.membership().replicas(),
                             [&](const NodeId& node_id) { return is_stable(node_id); })) {
      continue;
    }
    pb::ChannelRecord record = entry.record;
    std::optional<RepairStep> step;
    // A ladder that split under pressure would otherwise return to it every minute.
    if (now - entry.update_time >= context_.get_settings().rebalance_delay) {
      step = plan_ladder_move(record, fleet);
    }
    if (!step) step = plan_primary_move(record, fleet);
    if (!step) step = plan_replica_move(record, fleet);
    if (step) return state_.write_channel(record, *std::move(step));
  }
}

bool Rebalancer::is_stable(const NodeId& node_id) const {
  const auto* node = state_.get_mirror().find_node(node_id);
  return state_.get_monitor().is_up(node_id) && !node->record.info().suppressed() &&
         context_.get_time() - node->update_time >= context_.get_settings().rebalance_delay;
}

Rebalancer::Fleet Rebalancer::list_stable_nodes() {
  // The load model shows a handover only after it has happened.
  std::set<NodeId> moving_ids;
  for (const auto& [name, entry] : state_.get_mirror().get_channels()) {
    for (const pb::RenditionConfig& rendition : entry.record.config().renditions()) {
      if (rendition.has_handover()) moving_ids.insert(rendition.handover().successor());
    }
  }
  Fleet fleet;
  double stable_count = 0;
  for (const Node& node : state_.get_load_model().get_nodes()) {
    if (!is_stable(node.id)) continue;
    ++stable_count;
    fleet.mean_utilization += get_utilization(node);
    fleet.mean_replica_count += node.replica_count;
    if (node.repair_count == 0 && !moving_ids.contains(node.id)) fleet.nodes.push_back(&node);
  }
  if (fleet.nodes.empty()) return fleet;
  fleet.mean_utilization /= stable_count;
  fleet.mean_replica_count /= stable_count;
  const auto offset = (context_.generate_token() >> 1U) % fleet.nodes.size();
  std::rotate(fleet.nodes.begin(), fleet.nodes.begin() + static_cast<std::ptrdiff_t>(offset),
              fleet.nodes.end());
  return fleet;
}

bool Rebalancer::can_move(const pb::ChannelRecord& record, const std::vector<int>& group) const {
  return std::ranges::all_of(group, [&](int index) {
    const pb::RenditionConfig& rendition = record.config().renditions(index);
    const auto* primary = state_.get_reports().find_primary(get_log_id(record, index));
    return primary != nullptr && !rendition.has_handover() &&
           rendition.candidates_size() == kCandidateCount &&
           rendition.candidates(0) == primary->node_id && is_stable(primary->node_id);
  });
}

std::string Rebalancer::start_handovers(pb::ChannelRecord& record, const std::vector<int>& indexes,
                                        const Node& successor) {
  std::vector<std::string> moves;
  for (const int index : indexes) {
    pb::RenditionConfig& rendition = *record.mutable_config()->mutable_renditions(index);
    set_first_standby(rendition, successor.id, state_.get_load_model());
    rendition.mutable_handover()->set_epoch(
        state_.get_reports().find_primary(get_log_id(record, index))->report.epoch());
    rendition.mutable_handover()->set_successor(successor.id);
    moves.push_back(
        fmt::format("rendition={}, from={}", rendition.name(), rendition.candidates(0)));
  }
  return fmt::format("{}, to={}", fmt::join(moves, ", "), successor.id);
}

std::optional<RepairStep> Rebalancer::plan_ladder_move(pb::ChannelRecord& record,
                                                       const Fleet& fleet) {
  const LoadModel& model = state_.get_load_model();
  std::vector<int> ladder = list_renditions(record.config());
  if (!can_move(record, ladder) || list_primary_group(record, ladder.front()) == ladder) {
    return std::nullopt;
  }
  std::map<const Node*, Microcores> holder_loads;
  for (const int index : ladder) {
    holder_loads[model.find_node(record.config().renditions(index).candidates(0))] =
        get_group_cost(record, list_primary_group(record, index));
  }
  const Microcores cost = get_group_cost(record, ladder);
  const auto get_rank = [&](const Node* node) {
    const Microcores added_load = cost - (holder_loads.contains(node) ? holder_loads.at(node) : 0);
    // A successor is a standby first, so it cannot share a cabinet with another holder.
    const bool qualifies =
        has_reserve(*node, added_load) &&
        std::ranges::none_of(holder_loads, [&](const auto& holder) {
          return holder.first != node && holder.first->cabinet_index == node->cabinet_index;
        });
    return std::tuple(!qualifies, get_utilization(*node, added_load),
                      node->slot != record.config().slot());
  };
  const Node* target = std::ranges::min(fleet.nodes, {}, get_rank);
  if (std::get<0>(get_rank(target))) return std::nullopt;
  std::erase_if(ladder, [&](int index) {
    return record.config().renditions(index).candidates(0) == target->id;
  });
  return RepairStep{"ladder_regrouped", start_handovers(record, ladder, *target)};
}

std::optional<RepairStep> Rebalancer::plan_primary_move(pb::ChannelRecord& record,
                                                        const Fleet& fleet) {
  const LoadModel& model = state_.get_load_model();
  for (int index = 0; index < record.config().renditions_size(); ++index) {
    const pb::RenditionConfig& rendition = record.config().renditions(index);
    if (rendition.cpu_us_per_frame() == 0 || !can_move(record, {index})) continue;
    const std::vector<int> group = list_primary_group(record, index);
    const Node& source = *model.find_node(rendition.candidates(0));
    if (!can_move(record, group) ||
        get_utilization(source) <= std::max(fleet.mean_utilization, kBusyUtilization)) {
      continue;
    }
    const Microcores cost = get_group_cost(record, group);
    // The target stays below the source's present load by a margin, so no move is ever undone.
    const auto target = std::ranges::find_if(fleet.nodes, [&](const Node* node) {
      return get_utilization(*node) < fleet.mean_utilization &&
             get_utilization(source) - get_utilization(*node) >= kMinUtilizationGap &&
             get_utilization(*node, cost) <= get_utilization(source) - kMinUtilizationGap / 2 &&
             node->cabinet_index != source.cabinet_index && has_reserve(*node, cost);
    });
    if (target == fleet.nodes.end()) continue;
    return RepairStep{"primary_rebalanced", start_handovers(record, group, **target)};
  }
  return std::nullopt;
}

std::optional<RepairStep> Rebalancer::plan_replica_move(pb::ChannelRecord& record,
                                                        const Fleet& fleet) {
  const LoadModel& model = state_.get_load_model();
  const pb::ChannelConfig& config = record.config();
  const auto& replicas = config.membership().replicas();
  const auto get_node = [&](const NodeId& node_id) { return model.find_node(node_id); };
  const Node& source = *get_node(*std::ranges::max_element(
      replicas, {}, [&](const NodeId& node_id) { return get_node(node_id)->replica_count; }));
  if (source.replica_count <= fleet.mean_replica_count) return std::nullopt;
  const auto target = std::ranges::find_if(fleet.nodes, [&](const Node* node) {
    return node->replica_count < fleet.mean_replica_count &&
           source.replica_count - node->replica_count >= kMinReplicaCountGap &&
           !node->disk_unavailable &&
           (node->slot == config.slot() || source.slot != config.slot()) &&
           std::ranges::none_of(replicas, [&](const NodeId& node_id) {
             return node_id != source.id && get_node(node_id)->cabinet_index == node->cabinet_index;
           });
  });
  if (target == fleet.nodes.end()) return std::nullopt;
  return move_replica(record, model, state_.get_reports(), source.id, (*target)->id);
}

std::optional<RepairStep> clear_handovers(pb::ChannelRecord& record, const ChannelReports& reports,
                                          Duration record_age) {
  std::optional<RepairStep> step;
  LogId log_id{record.config().id(), kFrameLog};
  for (pb::RenditionConfig& rendition : *record.mutable_config()->mutable_renditions()) {
    ++log_id.number;
    if (!rendition.has_handover()) continue;
    const ChannelReports::Primary* primary = reports.find_primary(log_id);
    const bool has_moved =
        primary != nullptr && primary->report.epoch() > rendition.handover().epoch();
    if (!has_moved && record_age < kHandoverTimeout) continue;
    rendition.clear_handover();
    step = {has_moved ? "handover_finished" : "handover_abandoned", rendition.name()};
  }
  return step;
}

}  // namespace vmesh::control
