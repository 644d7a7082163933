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
constexpr std::size_t kMaxExaminedChannelCount = 256;  // Per kMoveInterval.
// A later overload comes from a takeover, after which a second move would only add a stall.
constexpr Duration kStartDuration = 15s;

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
  for (const StoreIndex::Channel* channel : state_.get_index().list_owned_channels(
           state_.get_monitor(), cursor_, kMaxExaminedChannelCount)) {
    const auto& entry = *channel->entry;
    const pb::ChannelConfig& config = entry.record.config();
    if (!config.initialized() || now - entry.update_time < cooldown ||
        !state_.get_mirror().can_write_channel(config.name()) ||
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

bool Rebalancer::correct_start(const StoreIndex::Channel& channel, LogId log_id) {
  if (context_.get_time() - channel.on_air_time >= kStartDuration) return false;
  const LoadModel& model = state_.get_load_model();
  const pb::ChannelRecord& stored = channel.entry->record;
  const auto index = static_cast<int>(log_id.number - kSourceLog);
  // A ladder that has been split is left to its nodes.
  const std::vector<int> ladder = list_renditions(stored.config());
  if (index != 0 || !can_hand_over(stored, ladder) || list_primary_group(stored, 0) != ladder) {
    return false;
  }
  const Node* source = model.find_node(stored.config().renditions(0).candidates(0));
  if (source == nullptr ||
      (get_utilization(*source, Basis::kOnAir) <= 1 &&
       !model.lacks_uplink(*source, Basis::kOnAir, 0)) ||
      list_handover_nodes(/*are_successors=*/false).contains(source->id)) {
    return false;
  }
  const Node* successor = choose_successor(model, stored, ladder);
  if (successor == nullptr ||
      list_handover_nodes(/*are_successors=*/true).contains(successor->id)) {
    return false;
  }
  pb::ChannelRecord record = stored;
  const RepairStep step{"start_corrected", start_handovers(record, ladder, *successor)};
  state_.write_channel(record, step);
  return true;
}

std::set<NodeId> Rebalancer::list_handover_nodes(bool are_successors) const {
  const StoreIndex& index = state_.get_index();
  std::set<NodeId> node_ids;
  for (const ChannelId channel_id : index.get_moving_ids()) {
    for (const auto& rendition :
         index.find_channel(channel_id)->entry->record.config().renditions()) {
      if (!rendition.has_handover() || rendition.candidates().empty()) continue;
      node_ids.insert(are_successors ? rendition.handover().successor() : rendition.candidates(0));
    }
  }
  return node_ids;
}

Rebalancer::Fleet Rebalancer::list_stable_nodes() {
  const std::set<NodeId> moving_ids = list_handover_nodes(/*are_successors=*/true);
  Fleet fleet;
  double stable_count = 0;
  for (const Node& node : state_.get_load_model().get_nodes()) {
    if (!is_stable(node.id)) continue;
    ++stable_count;
    fleet.mean_utilization += get_utilization(node, Basis::kOnAir);
    fleet.mean_replica_count += node.replica_count;
    if (node.repair_count == 0 && !node.is_slow && !moving_ids.contains(node.id))
      fleet.nodes.push_back(&node);
  }
  if (fleet.nodes.empty()) return fleet;
  fleet.mean_utilization /= stable_count;
  fleet.mean_replica_count /= stable_count;
  const auto offset = (context_.generate_token() >> 1U) % fleet.nodes.size();
  std::rotate(fleet.nodes.begin(), fleet.nodes.begin() + static_cast<std::ptrdiff_t>(offset),
              fleet.nodes.end());
  return fleet;
}

bool Rebalancer::can_hand_over(const pb::ChannelRecord& record,
                               const std::vector<int>& group) const {
  return std::ranges::all_of(group, [&](int index) {
    const pb::RenditionConfig& rendition = record.config().renditions(index);
    const auto* primary = state_.get_reports().find_primary(get_log_id(record, index));
    return primary != nullptr && !rendition.has_handover() &&
           rendition.candidates_size() == kCandidateCount &&
           rendition.candidates(0) == primary->node_id;
  });
}

bool Rebalancer::can_move(const pb::ChannelRecord& record, const std::vector<int>& group) const {
  return record.on_air() && can_hand_over(record, group) &&
         std::ranges::all_of(group, [&](int index) {
           return is_stable(record.config().renditions(index).candidates(0));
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
    // A successor is a standby first, so it cannot share a zone with another holder.
    const bool qualifies =
        has_reserve(*node, Basis::kOnAir, added_load) &&
        !model.lacks_uplink(*node, Basis::kOnAir, get_group_uplink_bps(record.config(), ladder)) &&
        std::ranges::none_of(holder_loads, [&](const auto& holder) {
          return holder.first != node && holder.first->shares_zone(*node);
        });
    return std::tuple(!qualifies, get_utilization(*node, Basis::kOnAir, added_load),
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
    if (!can_move(record, group) || get_utilization(source, Basis::kOnAir) <=
                                        std::max(fleet.mean_utilization, kBusyUtilization)) {
      continue;
    }
    const Microcores cost = get_group_cost(record, group);
    // The target stays below the source's present load by a margin, so no move is ever undone.
    const auto target = std::ranges::find_if(fleet.nodes, [&](const Node* node) {
      return get_utilization(*node, Basis::kOnAir) < fleet.mean_utilization &&
             get_utilization(source, Basis::kOnAir) - get_utilization(*node, Basis::kOnAir) >=
                 kMinUtilizationGap &&
             get_utilization(*node, Basis::kOnAir, cost) <=
                 get_utilization(source, Basis::kOnAir) - kMinUtilizationGap / 2 &&
             !node->shares_zone(source) && has_reserve(*node, Basis::kOnAir, cost) &&
             !model.lacks_uplink(*node, Basis::kOnAir,
                                 get_group_uplink_bps(record.config(), group));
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
           !model.lacks_uplink(*node, get_basis(record), get_replica_uplink_bps(config)) &&
           (node->slot == config.slot() || source.slot != config.slot()) &&
           std::ranges::none_of(replicas, [&](const NodeId& node_id) {
             return node_id != source.id && get_node(node_id)->shares_zone(*node);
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
