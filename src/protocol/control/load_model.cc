#include "control/load_model.h"

#include <algorithm>
#include <numeric>

#include "core/channel.h"
#include "core/digest.h"
#include "core/rendition_cost.h"

namespace vmesh::control {
namespace {

// What a primary costs besides its encoder. It also spreads source renditions evenly.
constexpr Microcores kPrimaryOverhead = 10'000;

NodeHealth get_takeover_health(const LoadModel::Node& node) {
  return node.is_draining ? std::max(node.health, NodeHealth::kSilent) : node.health;
}

Microcores compute_cost(const pb::ChannelRecord& record, const pb::RenditionConfig& rendition,
                        bool shares_decoder) {
  const double frames_per_second =
      record.frames_per_second() > 0 ? record.frames_per_second() : kDefaultFramesPerSecond;
  return kPrimaryOverhead +
         static_cast<Microcores>(get_cpu_us_per_frame(rendition, shares_decoder) *
                                 frames_per_second);
}

}  // namespace

Microcores get_rendition_cost(const pb::ChannelRecord& record,
                              const pb::RenditionConfig& rendition) {
  return compute_cost(record, rendition, false);
}

std::vector<int> list_renditions(const pb::ChannelConfig& config) {
  std::vector<int> indexes(static_cast<std::size_t>(config.renditions_size()));
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

std::vector<int> list_primary_group(const pb::ChannelRecord& record, int index) {
  const NodeId& primary_id = record.config().renditions(index).candidates(0);
  std::vector<int> indexes = list_renditions(record.config());
  std::erase_if(indexes, [&](int other_index) {
    const auto& candidates = record.config().renditions(other_index).candidates();
    return candidates.empty() || candidates[0] != primary_id;
  });
  return indexes;
}

// As on a node, the lowest rendition pays for the decoder.
Microcores get_group_cost(const pb::ChannelRecord& record, const std::vector<int>& indexes) {
  Microcores cost = 0;
  for (const int index : indexes) {
    const pb::RenditionConfig& rendition = record.config().renditions(index);
    cost += compute_cost(record, rendition, has_decoder(rendition) && index != indexes.back());
  }
  return cost;
}

LoadModel::Takeover LoadModel::Node::get_takeover(std::size_t lost_cabinet_index) const {
  const auto takeover = takeovers.find(lost_cabinet_index);
  return takeover == takeovers.end() ? Takeover{} : takeover->second;
}

Microcores LoadModel::Node::get_max_takeover_load() const {
  Microcores max_load = 0;
  for (const auto& [index, takeover] : takeovers) max_load = std::max(max_load, takeover.load);
  return max_load;
}

void LoadModel::set_node(const pb::NodeInfo& info, NodeHealth health, bool disk_unavailable,
                         std::uint64_t process_token, const pb::DiskOffer& disk_offer) {
  const auto [node_index, is_new] = node_indexes_.try_emplace(info.id(), nodes_.size());
  if (is_new) nodes_.push_back({.id = info.id(), .id_hash = compute_hash(info.id())});
  Node& node = nodes_[node_index->second];
  if (!is_new && --cabinets_[node.cabinet_index].node_counts[get_takeover_health(node)] == 0) {
    cabinets_[node.cabinet_index].node_counts.erase(get_takeover_health(node));
  }

  node.cabinet_index = cabinet_indexes_.try_emplace(info.cabinet(), cabinets_.size()).first->second;
  cabinets_.resize(cabinet_indexes_.size());
  node.slot = info.slot();
  node.budget =
      std::max<Microcores>(1, static_cast<Microcores>(info.cores() * kEncoderBudgetFraction * 1e6));
  node.health = health;
  node.disk_unavailable = disk_unavailable;
  node.process_token = process_token;
  node.default_retention_ms = info.default_retention_ms();
  node.is_removed = info.lifecycle() == pb::LIFECYCLE_REMOVED;
  node.disk_offer = disk_offer;
  node.is_draining = info.lifecycle() != pb::LIFECYCLE_ACTIVE;
  ++cabinets_[node.cabinet_index].node_counts[get_takeover_health(node)];
}

void LoadModel::set_channel(const pb::ChannelRecord& record) {
  const pb::ChannelConfig& config = record.config();
  remove_channel(config.name());
  if (config.deleted()) return;

  std::vector<Role>& roles = channel_roles_[config.name()];
  const auto add_role = [&](const NodeId& node_id, Role role) {
    const auto index = node_indexes_.find(node_id);
    if (index == node_indexes_.end()) return;
    role.node_index = static_cast<std::uint32_t>(index->second);
    role.cabinet_index = static_cast<std::uint32_t>(nodes_[index->second].cabinet_index);
    apply_role(role, 1);
    roles.push_back(role);
  };
  for (const NodeId& node_id : get_members(config.membership())) {
    add_role(node_id, {Role::Kind::kReplica});
    if (!contains_node(config.membership().replicas(), node_id) ||
        contains_node(record.backfilling_replicas(), node_id)) {
      add_role(node_id, {.kind = Role::Kind::kRepair,
                         .byte_count = static_cast<std::int64_t>(record.repair_bytes())});
    }
  }
  for (int index = 0; index < config.renditions_size(); ++index) {
    const pb::RenditionConfig& rendition = config.renditions(index);
    const Node* primary =
        rendition.candidates().empty() ? nullptr : find_node(rendition.candidates(0));
    if (primary == nullptr) continue;
    const bool shares_decoder =
        has_decoder(rendition) && index != list_primary_group(record, index).back();
    for (int rank = 0; rank < rendition.candidates_size(); ++rank) {
      const Role::Kind standby_kind = rank == 1 ? Role::Kind::kFirstStandby : Role::Kind::kStandby;
      add_role(rendition.candidates(rank),
               {.kind = rank == 0 ? Role::Kind::kPrimary : standby_kind,
                .primary_cabinet_index = static_cast<std::uint32_t>(primary->cabinet_index),
                .cost = compute_cost(record, rendition, rank == 0 && shares_decoder),
                .has_encoder = rendition.cpu_us_per_frame() != 0});
    }
  }
}

void LoadModel::remove_channel(const std::string& name) {
  const auto channel = channel_roles_.find(name);
  if (channel == channel_roles_.end()) return;
  for (const Role& role : channel->second) apply_role(role, -1);
  channel_roles_.erase(channel);
}

void LoadModel::apply_role(const Role& role, int sign) {
  Node& node = nodes_[role.node_index];
  switch (role.kind) {
    case Role::Kind::kPrimary:
      node.primary_load += sign * role.cost;
      break;
    case Role::Kind::kFirstStandby: {
      node.standby_count += sign;
      Takeover& takeover = node.takeovers[role.primary_cabinet_index];
      takeover.count += sign;
      takeover.load += sign * role.cost;
      if (takeover.count == 0) node.takeovers.erase(role.primary_cabinet_index);
      Cabinet& cabinet = cabinets_[role.primary_cabinet_index];
      cabinet.takeover_counts.resize(cabinets_.size());
      cabinet.takeover_counts[role.cabinet_index] += sign;
      cabinet.encoder_takeover_counts.resize(cabinets_.size());
      if (role.has_encoder) cabinet.encoder_takeover_counts[role.cabinet_index] += sign;
      break;
    }
    case Role::Kind::kStandby:
      node.standby_count += sign;
      break;
    case Role::Kind::kReplica:
      node.replica_count += sign;
      break;
    case Role::Kind::kRepair:
      node.repair_count += sign;
      node.repair_bytes += sign * role.byte_count;
      break;
  }
}

const LoadModel::Node* LoadModel::find_node(const NodeId& node_id) const {
  const auto index = node_indexes_.find(node_id);
  return index == node_indexes_.end() ? nullptr : &nodes_[index->second];
}

NodeHealth LoadModel::get_health(const NodeId& node_id) const {
  const Node* node = find_node(node_id);
  return node == nullptr ? NodeHealth::kDown : node->health;
}

int LoadModel::count_other_cabinets(std::size_t cabinet_index, NodeHealth worst_health) const {
  return static_cast<int>(std::ranges::count_if(cabinets_, [&](const Cabinet& cabinet) {
    return &cabinet != &cabinets_[cabinet_index] && !cabinet.node_counts.empty() &&
           cabinet.node_counts.begin()->first <= worst_health;
  }));
}

std::vector<int> LoadModel::get_takeover_counts(std::size_t lost_cabinet_index, Scope scope) const {
  const Cabinet& cabinet = cabinets_[lost_cabinet_index];
  std::vector<int> counts =
      scope == Scope::kAll ? cabinet.takeover_counts : cabinet.encoder_takeover_counts;
  counts.resize(cabinets_.size());
  return counts;
}

}  // namespace vmesh::control
