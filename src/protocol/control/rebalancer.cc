#include "control/rebalancer.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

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

// Makes `successor` the first standby, in place of the standby in its cabinet or else the last one.
void insert_successor(pb::RenditionConfig& rendition, const Node& successor,
                      const LoadModel& model) {
  const Node* standby = model.find_node(rendition.candidates(1));
  if (standby != nullptr && standby->cabinet_index != successor.cabinet_index) {
    rendition.set_candidates(2, standby->id);
  }
  rendition.set_candidates(1, successor.id);
}

}  // namespace

void Rebalancer::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (!move_throttle_.try_acquire(now, kMoveInterval)) return;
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
    std::optional<RepairStep> step = plan_primary_move(record, fleet);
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

std::optional<RepairStep> Rebalancer::plan_primary_move(pb::ChannelRecord& record,
                                                        const Fleet& fleet) {
  const LoadModel& model = state_.get_load_model();
  LogId log_id{record.config().id(), kFrameLog};
  for (pb::RenditionConfig& rendition : *record.mutable_config()->mutable_renditions()) {
    ++log_id.number;
    const ChannelReports::Primary* primary = state_.get_reports().find_primary(log_id);
    if (primary == nullptr || rendition.cpu_us_per_frame() == 0 || rendition.has_handover() ||
        rendition.candidates_size() != kCandidateCount ||
        rendition.candidates(0) != primary->node_id || !is_stable(primary->node_id)) {
      continue;
    }
    const Node& source = *model.find_node(primary->node_id);
    if (get_utilization(source) <= fleet.mean_utilization) continue;
    const Microcores cost = get_rendition_cost(record, rendition);
    // The target stays below the source's present load by a margin, so no move is ever undone.
    const auto target = std::ranges::find_if(fleet.nodes, [&](const Node* node) {
      return get_utilization(*node) < fleet.mean_utilization &&
             get_utilization(source) - get_utilization(*node) >= kMinUtilizationGap &&
             get_utilization(*node, cost) <= get_utilization(source) - kMinUtilizationGap / 2 &&
             node->cabinet_index != source.cabinet_index &&
             get_utilization(*node, cost + node->get_max_takeover_load()) <= 1;
    });
    if (target == fleet.nodes.end()) continue;
    insert_successor(rendition, **target, model);
    rendition.mutable_handover()->set_epoch(primary->report.epoch());
    rendition.mutable_handover()->set_successor((*target)->id);
    return RepairStep{
        "primary_rebalanced",
        fmt::format("rendition={}, from={}, to={}", rendition.name(), source.id, (*target)->id)};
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
