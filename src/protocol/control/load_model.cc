#include "control/load_model.h"

#include <algorithm>
#include <limits>
#include <tuple>

#include "core/channel.h"
#include "core/digest.h"
#include "core/topology.h"

namespace vmesh::control {
namespace {

constexpr double kUplinkBudgetFraction = 0.75;  // The rest is for repair and viewers.
constexpr std::uint64_t kUnknownRetentionMs = std::numeric_limits<std::uint64_t>::max();

template <typename Key>
void add_count(std::map<Key, int>& counts, const Key& key, int count) {
  if ((counts[key] += count) == 0) counts.erase(key);
}

double compute_ratio(std::int64_t numerator, std::int64_t denominator) {
  return static_cast<double>(numerator) /
         static_cast<double>(std::max<std::int64_t>(1, denominator));
}

}  // namespace

LoadModel::Takeover LoadModel::Load::get_takeover(std::size_t lost_zone_index) const {
  const auto takeover = takeovers.find(lost_zone_index);
  return takeover == takeovers.end() ? Takeover{} : takeover->second;
}

Microcores LoadModel::Load::get_max_takeover_load() const {
  Microcores max_load = 0;
  for (const auto& [index, takeover] : takeovers) max_load = std::max(max_load, takeover.load);
  return max_load;
}

void LoadModel::set_node(const pb::NodeInfo& info, NodeHealth health, bool disk_unavailable,
                         std::uint64_t process_token, const pb::DiskOffer& disk_offer) {
  const auto [entry, is_new] = node_indexes_.try_emplace(info.id(), nodes_.size());
  const std::size_t index = entry->second;
  if (is_new) {
    nodes_.push_back({.id = info.id(), .id_hash = compute_hash(info.id())});
    locations_.emplace_back();
  } else {
    apply_node(index, -1);
  }
  Node& node = nodes_[index];
  const auto get_state = [&] {
    return std::tuple(node.health, node.disk_unavailable, node.is_draining, node.is_removed,
                      node.process_token, node.cabinet_index, node.zone_index, uses_zones_);
  };
  const auto previous_state = get_state();
  if (Location location{info.cabinet(), get_zone(info)}; location != locations_[index]) {
    if (!is_new) apply_takeovers(index, -1);
    locations_[index] = std::move(location);
    index_location(index);
    if (!is_new) apply_takeovers(index, 1);
  }
  node.slot = info.slot();
  node.budget =
      std::max<Microcores>(1, static_cast<Microcores>(info.cores() * kEncoderBudgetFraction * 1e6));
  // The limit keeps the sum over all nodes in range.
  node.uplink_budget_bps = static_cast<std::int64_t>(
      std::min(1e14, static_cast<double>(info.uplink_bps()) * kUplinkBudgetFraction));
  node.health = health;
  node.disk_unavailable = disk_unavailable;
  node.process_token = process_token;
  node.default_retention_ms = info.default_retention_ms();
  node.is_removed = info.lifecycle() == pb::LIFECYCLE_REMOVED;
  node.disk_offer = disk_offer;
  node.is_draining = info.lifecycle() != pb::LIFECYCLE_ACTIVE;
  apply_node(index, 1);

  if (uses_zones_ != (zone_node_counts_.size() >= kMinZoneCount)) {
    apply_takeovers(std::nullopt, -1);
    uses_zones_ = !uses_zones_;
    for (std::size_t other = 0; other < nodes_.size(); ++other) index_location(other);
    apply_takeovers(std::nullopt, 1);
  }
  if (is_new || get_state() != previous_state) ++node_change_count_;
}

void LoadModel::index_location(std::size_t index) {
  const Location& location = locations_[index];
  Node& node = nodes_[index];
  node.cabinet_index =
      cabinet_indexes_.try_emplace(location.cabinet, cabinets_.size()).first->second;
  cabinets_.resize(cabinet_indexes_.size());
  const std::string& zone = uses_zones_ ? location.zone : location.cabinet;
  node.zone_index = zone_indexes_.try_emplace(zone, zone_indexes_.size()).first->second;
  cabinets_[node.cabinet_index].zone_index = node.zone_index;
}

void LoadModel::apply_node(std::size_t index, int sign) {
  const Node& node = nodes_[index];
  add_count(cabinets_[node.cabinet_index].node_counts,
            node.is_draining ? std::max(node.health, NodeHealth::kSilent) : node.health, sign);
  if (sign > 0) {
    slots_[node.slot].node_indexes.insert(index);
  } else {
    slots_[node.slot].node_indexes.erase(index);
  }
  apply_node_load(node, sign);
  if (node.is_removed) return;
  add_count(zone_node_counts_, locations_[index].zone, sign);
  add_count(retention_node_counts_,
            node.default_retention_ms == 0 ? kUnknownRetentionMs : node.default_retention_ms, sign);
}

void LoadModel::apply_node_load(const Node& node, int sign) {
  if (node.health != NodeHealth::kHealthy) return;
  totals_.node_count += sign;
  totals_.budget += sign * node.budget;
  totals_.uplink_budget_bps += sign * node.uplink_budget_bps;
  for (const Basis basis : {Basis::kOnAir, Basis::kAll}) {
    totals_.primary_load[basis] += sign * node.loads[basis].primary_load;
    totals_.uplink_bps[basis] += sign * node.loads[basis].uplink_bps;
  }
  if (node.disk_unavailable) return;
  Slot& slot = slots_[node.slot];
  slot.node_count += sign;
  slot.replica_count += sign * node.replica_count;
}

void LoadModel::apply_takeovers(std::optional<std::size_t> node_index, int sign) {
  for (const auto& [name, channel] : channels_) {
    for (const Role& role : channel.roles) {
      if (role.kind == Role::Kind::kFirstStandby &&
          (!node_index || role.node_index == *node_index || role.primary_index == *node_index)) {
        apply_role(role, channel.is_on_air, sign);
      }
    }
  }
}

void LoadModel::set_channel(const pb::ChannelRecord& record) {
  const pb::ChannelConfig& config = record.config();
  remove_channel(config.name());
  if (config.deleted()) return;
  Channel& channel = channels_[config.name()];
  channel = {.is_on_air = record.on_air(), .slot = config.slot()};
  if (const auto slot = slots_.find(config.slot()); !config.initialized() && slot != slots_.end()) {
    channel.uninitialized_id = config.id();
    slot->second.uninitialized_ids.insert(config.id());
  }
  const auto add_role = [&](const NodeId& node_id, Role role) {
    const auto index = node_indexes_.find(node_id);
    if (index == node_indexes_.end()) return;
    role.node_index = static_cast<std::uint32_t>(index->second);
    apply_role(role, channel.is_on_air, 1);
    channel.roles.push_back(role);
  };
  for (const NodeId& node_id : get_members(config.membership())) {
    add_role(node_id, {.kind = Role::Kind::kReplica, .uplink_bps = get_replica_uplink_bps(config)});
    if (!contains_node(config.membership().replicas(), node_id) ||
        contains_node(record.backfilling_replicas(), node_id)) {
      add_role(node_id, {.kind = Role::Kind::kRepair,
                         .cost = static_cast<std::int64_t>(record.repair_bytes())});
    }
  }
  for (int index = 0; index < config.renditions_size(); ++index) {
    const pb::RenditionConfig& rendition = config.renditions(index);
    if (rendition.candidates().empty()) continue;
    const auto primary_index = node_indexes_.find(rendition.candidates(0));
    if (primary_index == node_indexes_.end()) continue;
    const bool shares_decoder = index != list_primary_group(record, index).back();
    for (int rank = 0; rank < rendition.candidates_size(); ++rank) {
      const Role::Kind standby_kind = rank == 1 ? Role::Kind::kFirstStandby : Role::Kind::kStandby;
      add_role(rendition.candidates(rank),
               {.kind = rank == 0 ? Role::Kind::kPrimary : standby_kind,
                .has_encoder = rendition.cpu_us_per_frame() != 0,
                .primary_index = static_cast<std::uint32_t>(primary_index->second),
                .cost = get_rendition_cost(record, rendition, rank == 0 && shares_decoder),
                .uplink_bps = get_primary_uplink_bps(config, rendition)});
    }
  }
}

void LoadModel::remove_channel(const std::string& name) {
  const auto entry = channels_.find(name);
  if (entry == channels_.end()) return;
  const Channel& channel = entry->second;
  for (const Role& role : channel.roles) apply_role(role, channel.is_on_air, -1);
  if (channel.uninitialized_id != 0) {
    slots_[channel.slot].uninitialized_ids.erase(channel.uninitialized_id);
  }
  channels_.erase(entry);
}

void LoadModel::apply_role(const Role& role, bool is_on_air, int sign) {
  Node& node = nodes_[role.node_index];
  if (role.kind == Role::Kind::kRepair) {
    node.repair_count += sign;
    node.repair_bytes += sign * role.cost;
    return;
  }
  apply_node_load(node, -1);
  if (role.kind == Role::Kind::kReplica) {
    node.replica_count += sign;
  } else if (role.kind != Role::Kind::kPrimary) {
    node.standby_count += sign;
  }
  for (const Basis basis : {Basis::kOnAir, Basis::kAll}) {
    if (basis == Basis::kOnAir && !is_on_air) continue;
    node.loads[basis].uplink_bps += sign * role.uplink_bps;
    if (role.kind == Role::Kind::kPrimary) node.loads[basis].primary_load += sign * role.cost;
    if (role.kind == Role::Kind::kFirstStandby) apply_takeover(role, basis, sign);
  }
  apply_node_load(node, 1);
}

void LoadModel::apply_takeover(const Role& role, Basis basis, int sign) {
  Node& node = nodes_[role.node_index];
  const Node& primary = nodes_[role.primary_index];
  Takeover& takeover = node.loads[basis].takeovers[primary.zone_index];
  takeover.count += sign;
  takeover.load += sign * role.cost;
  if (takeover.count == 0) node.loads[basis].takeovers.erase(primary.zone_index);
  const auto add_to_counts = [&](std::vector<int>& counts) {
    counts.resize(cabinets_.size());
    counts[node.cabinet_index] += sign;
  };
  Cabinet& cabinet = cabinets_[primary.cabinet_index];
  add_to_counts(cabinet.takeover_counts[basis]);
  if (role.has_encoder) add_to_counts(cabinet.encoder_takeover_counts[basis]);
}

const LoadModel::Node* LoadModel::find_node(const NodeId& node_id) const {
  const auto index = node_indexes_.find(node_id);
  return index == node_indexes_.end() ? nullptr : &nodes_[index->second];
}

NodeHealth LoadModel::get_health(const NodeId& node_id) const {
  const Node* node = find_node(node_id);
  return node == nullptr ? NodeHealth::kDown : node->health;
}

std::size_t LoadModel::count_zones(NodeHealth worst_health) const {
  std::vector<bool> has_node(zone_indexes_.size());
  for (const Cabinet& cabinet : cabinets_) {
    if (cabinet.has_node(worst_health)) has_node[cabinet.zone_index] = true;
  }
  return static_cast<std::size_t>(std::count(has_node.begin(), has_node.end(), true));
}

int LoadModel::count_other_cabinets(const Node& node, NodeHealth worst_health,
                                    bool excludes_zone) const {
  return static_cast<int>(std::ranges::count_if(cabinets_, [&](const Cabinet& cabinet) {
    return &cabinet != &cabinets_[node.cabinet_index] && cabinet.has_node(worst_health) &&
           (!excludes_zone || cabinet.zone_index != node.zone_index);
  }));
}

std::vector<int> LoadModel::get_takeover_counts(std::size_t lost_cabinet_index, Basis basis,
                                                Scope scope) const {
  const Cabinet& cabinet = cabinets_[lost_cabinet_index];
  std::vector<int> counts =
      (scope == Scope::kAll ? cabinet.takeover_counts : cabinet.encoder_takeover_counts)[basis];
  counts.resize(cabinets_.size());
  return counts;
}

double LoadModel::get_mean_utilization(Basis basis) const {
  return compute_ratio(totals_.primary_load[basis], totals_.budget);
}

bool LoadModel::lacks_uplink(const Node& node, Basis basis, std::int64_t added_bps) const {
  const std::int64_t bps = node.loads[basis].uplink_bps + added_bps;
  if (node.uplink_budget_bps == 0 || bps <= node.uplink_budget_bps) return false;
  // If all uplinks are as full, the other criteria of a placement must still decide.
  return compute_ratio(bps, node.uplink_budget_bps) >
         2 * compute_ratio(totals_.uplink_bps[basis] + totals_.node_count * added_bps,
                           totals_.uplink_budget_bps);
}

std::optional<std::uint64_t> LoadModel::find_median_retention_ms() const {
  int total_count = 0;
  for (const auto& [retention_ms, count] : retention_node_counts_) total_count += count;
  if (total_count < kReplicaCount) return std::nullopt;
  int rank = total_count / 2;
  for (const auto& [retention_ms, count] : retention_node_counts_) {
    rank -= count;
    if (rank < 0 && retention_ms != kUnknownRetentionMs) return retention_ms;
  }
  return std::nullopt;
}

}  // namespace vmesh::control
