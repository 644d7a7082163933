#include "control/placement.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "control/node_choice.h"
#include "control/slot_balance.h"
#include "core/channel.h"
#include "core/digest.h"

namespace vmesh::control {
namespace {

using Node = LoadModel::Node;

// Returns 0 if `added_load` fits into the node's budget.
double get_overload(const Node& node, Basis basis, Microcores added_load) {
  return std::max(0.0, get_utilization(node, basis, added_load) - 1);
}

// Returns the basis on which `record` must fit into the nodes' budgets.
Basis get_budget_basis(const LoadModel& model, const pb::ChannelRecord& record) {
  return model.is_oversubscribed(get_basis(record)) ? Basis::kOnAir : get_basis(record);
}

std::optional<NodeId> get_id(const Node* node) {
  return node == nullptr ? std::nullopt : std::optional(node->id);
}

// Returns the best node for a group of primaries that needs `cost`.
const Node* choose_primary(const LoadModel& model, const pb::ChannelRecord& record, Microcores cost,
                           const Constraints& constraints) {
  const std::uint32_t slot = record.config().slot();
  const Basis basis = get_budget_basis(model, record);
  const auto has_room = [&](const Node& node) { return has_reserve(node, basis, cost); };
  const auto is_unsurpassed = [&](const Node& node) { return has_room(node) && !node.is_slow; };
  return choose_node(model, constraints, {slot, is_unsurpassed}, [&](const Node& node) {
    // Room for takeovers counts only among the nodes that can run the primary at all.
    const bool lacks_reserve = !has_room(node);
    return std::tuple(get_overload(node, basis, cost), lacks_reserve,
                      lacks_reserve && !has_reserve(node, Basis::kOnAir, cost), node.is_slow,
                      !lacks_reserve && node.slot != slot,
                      get_utilization(node, get_basis(record), cost));
  });
}

const Node* choose_next_candidate(const LoadModel& model, const pb::ChannelRecord& record,
                                  const pb::RenditionConfig& rendition, Constraints constraints) {
  const std::uint32_t slot = record.config().slot();
  const Microcores cost = get_rendition_cost(record, rendition);
  constraints.peers = find_nodes(model, rendition.candidates());
  constraints.basis = get_basis(record);
  constraints.uplink_bps = get_primary_uplink_bps(record.config(), rendition);
  constraints.seed =
      compute_hash(rendition.name(), record.config().id() + constraints.peers.size());

  if (constraints.peers.empty()) return choose_primary(model, record, cost, constraints);
  // A second standby becomes the first standby of the candidate before it.
  const TakeoverSpread spread(model, record, rendition, *constraints.peers.back(), 1);
  if (constraints.peers.size() == 1) {
    constraints.spread = &spread;
    const auto has_no_penalty = [&](const Node& node) {
      return spread.get_penalty(node) == std::tuple(false, 0, false, 0);
    };
    return choose_node(model, constraints, {slot, has_no_penalty},
                       [&](const Node& node) { return spread.get_score(node, slot); });
  }
  const Basis basis = get_budget_basis(model, record);
  const auto has_room = [&](const Node& node) { return get_overload(node, basis, cost) == 0; };
  const auto is_unsurpassed = [&](const Node& node) { return has_room(node) && !node.is_slow; };
  return choose_node(model, constraints, {slot, is_unsurpassed}, [&](const Node& node) {
    return std::tuple(!has_room(node), node.is_slow, node.slot != slot, node.standby_count,
                      spread.get_count(node));
  });
}

// Returns the node for all primaries of `record`, or null if they must be split.
const Node* choose_ladder_node(const LoadModel& model, const pb::ChannelRecord& record,
                               Constraints constraints) {
  const std::vector<int> ladder = list_renditions(record.config());
  const Microcores cost = get_group_cost(record, ladder);
  constraints.basis = get_basis(record);
  constraints.uplink_bps = get_group_uplink_bps(record.config(), ladder);
  constraints.seed = record.config().id();
  const Node* node = choose_primary(model, record, cost, constraints);
  // Splitting off the source alone would relieve no node.
  const auto has_encoder = [](const pb::RenditionConfig& rendition) {
    return rendition.cpu_us_per_frame() != 0;
  };
  if (std::ranges::count_if(record.config().renditions(), has_encoder) <= 1) return node;
  const bool fits = node != nullptr && has_reserve(*node, Basis::kOnAir, cost) &&
                    get_overload(*node, get_budget_basis(model, record), cost) == 0;
  return fits ? node : nullptr;
}

// Gives rendition `index` the first candidate `primary` and new standbys, and updates `model`.
// Returns false, and changes nothing, if too few cabinets are left.
bool set_primary(LoadModel& model, pb::ChannelRecord& record, int index, const Node& primary) {
  pb::RenditionConfig replacement = record.config().renditions(index);
  replacement.clear_candidates();
  replacement.add_candidates(primary.id);
  while (replacement.candidates_size() < kCandidateCount) {
    const Node* standby = choose_next_candidate(model, record, replacement, {});
    if (standby == nullptr) return false;
    replacement.add_candidates(standby->id);
  }
  *record.mutable_config()->mutable_renditions(index) = std::move(replacement);
  model.set_channel(record);
  return true;
}

// Returns null if the primaries of `group`, which share a node, can stay.
const Node* choose_less_loaded_primary(const LoadModel& model, const pb::ChannelRecord& record,
                                       const std::vector<int>& group) {
  const pb::ChannelConfig& config = record.config();
  const pb::RenditionConfig& rendition = config.renditions(group.front());
  const Microcores cost = get_group_cost(record, group);
  const Node* primary = model.find_node(rendition.candidates(0));
  const Basis basis = get_basis(record);
  const double mean = model.get_mean_utilization(basis);
  if (primary == nullptr || model.is_oversubscribed(basis) ||
      get_utilization(*primary, basis) < kBusyUtilization ||
      get_utilization(*primary, basis, -cost) < mean) {
    return nullptr;
  }
  const Constraints constraints{
      .worst_health = NodeHealth::kHealthy,
      .basis = basis,
      .uplink_bps = get_group_uplink_bps(config, group),
      .seed = compute_hash(rendition.name(), config.id() + config.version())};
  // Many nodes tie under this score, so that concurrent corrections choose different ones. A
  // preference for the slot would leave too few (journal/multi-host-runs.md).
  const Node* best = choose_node(model, constraints, {}, [&](const Node& node) {
    return std::tuple(node.is_slow, get_utilization(node, basis) > mean,
                      get_utilization(node, basis, cost / 2) > mean);
  });
  const bool is_better = best != nullptr && !best->is_slow &&
                         get_utilization(*best, basis) <= mean &&
                         get_utilization(*best, basis) < get_utilization(*primary, basis, -cost);
  return is_better ? best : nullptr;
}

}  // namespace

bool place_channel(LoadModel& model, pb::ChannelRecord& record,
                   const std::set<NodeId>& avoided_nodes, bool keeps_replicas) {
  pb::ChannelConfig& config = *record.mutable_config();
  model.remove_channel(config.name());
  const auto previous_replicas = config.membership().replicas();
  if (!keeps_replicas) config.set_slot(choose_slot(model, config.id()));
  config.clear_membership();
  config.mutable_membership()->set_number(1);
  if (keeps_replicas) *config.mutable_membership()->mutable_replicas() = previous_replicas;
  Constraints constraints{.requires_disk = true,
                          .basis = get_basis(record),
                          .uplink_bps = get_replica_uplink_bps(config),
                          .avoided_nodes = &avoided_nodes,
                          .seed = config.id()};
  const auto has_space = [](const Node& node) { return node.has_unreserved_space(0); };
  const auto is_unsurpassed = [&](const Node& node) { return has_space(node) && !node.is_slow; };
  while (config.membership().replicas_size() < kReplicaCount) {
    const Node* replica =
        choose_node(model, constraints, {config.slot(), is_unsurpassed}, [&](const Node& node) {
          return std::tuple(!has_space(node), node.is_slow, node.slot != config.slot(),
                            node.replica_count);
        });
    if (replica == nullptr) return false;
    config.mutable_membership()->add_replicas(replica->id);
    constraints.peers.push_back(replica);
  }
  update_same_zone_replicas(*config.mutable_membership(), model);

  for (pb::RenditionConfig& rendition : *config.mutable_renditions()) rendition.clear_candidates();
  // Only the primaries share a node. Separate standbys spread the catch-up after its loss.
  const Node* ladder_node = choose_ladder_node(model, record, {.avoided_nodes = &avoided_nodes});
  for (pb::RenditionConfig& rendition : *config.mutable_renditions()) {
    if (ladder_node != nullptr) rendition.add_candidates(ladder_node->id);
    // The replicas' three cabinets qualify, so there is always a next candidate.
    while (rendition.candidates_size() < kCandidateCount) {
      rendition.add_candidates(
          choose_next_candidate(model, record, rendition, {.avoided_nodes = &avoided_nodes})->id);
    }
    model.set_channel(record);
  }
  return true;
}

void update_same_zone_replicas(pb::Membership& membership, const LoadModel& model) {
  membership.clear_same_zone_replicas();
  const Node* paired = find_same_zone_replica(membership, model);
  if (paired == nullptr) return;
  const std::vector<const Node*> members = find_nodes(model, get_members(membership));
  for (const Node* member : members) {
    if (member->zone_index == paired->zone_index) membership.add_same_zone_replicas(member->id);
  }
  if (membership.same_zone_replicas_size() == std::ssize(members)) {
    membership.clear_same_zone_replicas();
  }
}

const Node* find_same_zone_replica(const pb::Membership& membership, const LoadModel& model) {
  const std::vector<const Node*> replicas = find_nodes(model, membership.replicas());
  for (auto replica = replicas.rbegin(); replica != replicas.rend(); ++replica) {
    // Two in one cabinet count as one copy anyway.
    if (std::ranges::any_of(replicas, [&](const Node* other) {
          return other->zone_index == (*replica)->zone_index &&
                 other->cabinet_index != (*replica)->cabinet_index;
        })) {
      return *replica;
    }
  }
  return nullptr;
}

bool spread_primaries(LoadModel& model, pb::ChannelRecord& record) {
  bool has_changed = false;
  for (int first_index = 0; first_index < record.config().renditions_size(); ++first_index) {
    const std::vector<int> group = list_primary_group(record, first_index);
    if (group.front() != first_index) continue;
    const Node* primary = choose_less_loaded_primary(model, record, group);
    if (primary == nullptr) continue;
    for (const int index : group) has_changed |= set_primary(model, record, index, *primary);
  }
  return has_changed;
}

bool regroup_primaries(LoadModel& model, pb::ChannelRecord& record) {
  const std::vector<int> ladder = list_renditions(record.config());
  if (list_primary_group(record, 0) == ladder) return false;
  model.remove_channel(record.config().name());
  const Node* node = choose_ladder_node(model, record, {.worst_health = NodeHealth::kHealthy});
  model.set_channel(record);
  if (node == nullptr) return false;
  bool has_changed = false;
  for (const int index : ladder) {
    if (record.config().renditions(index).candidates(0) == node->id) continue;
    has_changed |= set_primary(model, record, index, *node);
  }
  return has_changed;
}

const Node* choose_successor(const LoadModel& model, const pb::ChannelRecord& record,
                             const std::vector<int>& group) {
  const pb::ChannelConfig& config = record.config();
  const Microcores cost = get_group_cost(record, group);
  const Constraints constraints{
      .peers = {model.find_node(config.renditions(group.front()).candidates(0))},
      .requires_new_zone = true,
      .worst_health = NodeHealth::kHealthy,
      .uplink_bps = get_group_uplink_bps(config, group),
      .seed = compute_hash({}, config.id() + config.version())};
  const double mean = model.get_mean_utilization(Basis::kOnAir);
  // Many nodes tie, since other controllers choose at the same time.
  const Node* best = choose_node(model, constraints, {}, [&](const Node& node) {
    return std::tuple(!has_reserve(node, Basis::kOnAir, cost), node.is_slow,
                      get_utilization(node, Basis::kOnAir) > mean);
  });
  const bool fits = best != nullptr && has_reserve(*best, Basis::kOnAir, cost) &&
                    !model.lacks_uplink(*best, Basis::kOnAir, constraints.uplink_bps);
  return fits ? best : nullptr;
}

std::optional<NodeId> choose_candidate(const LoadModel& model, const pb::ChannelRecord& record,
                                       const pb::RenditionConfig& rendition,
                                       NodeHealth worst_health, bool requires_new_zone) {
  return get_id(choose_next_candidate(
      model, record, rendition,
      {.requires_new_zone = requires_new_zone, .worst_health = worst_health}));
}

std::optional<NodeId> choose_replacement_replica(const LoadModel& model,
                                                 const pb::ChannelRecord& record,
                                                 const NodeId& old_member, ReplicaSize size) {
  const pb::ChannelConfig& config = record.config();
  const std::vector<const Node*> failed = find_nodes(model, record.failed_replicas());
  std::vector<NodeId> remaining(config.membership().replicas().begin(),
                                config.membership().replicas().end());
  std::erase(remaining, old_member);
  const Constraints constraints{.peers = find_nodes(model, remaining),
                                .requires_disk = true,
                                .required_bytes = size.stored_bytes,
                                .basis = get_basis(record),
                                .uplink_bps = get_replica_uplink_bps(config),
                                .excluded_node = model.find_node(old_member),
                                .seed = compute_hash({}, config.id() + config.version())};
  const auto get_penalty = [&](const Node& node) {
    return std::tuple(std::ranges::count(failed, &node),
                      std::ranges::count(failed, node.cabinet_index, &Node::cabinet_index),
                      !node.has_unreserved_space(size.demand_bytes), node.is_slow,
                      node.repair_bytes, node.repair_count);
  };
  const auto has_no_penalty = [&](const Node& node) {
    return get_penalty(node) == std::tuple(0, 0, false, false, 0, 0);
  };
  return get_id(
      choose_node(model, constraints, {config.slot(), has_no_penalty}, [&](const Node& node) {
        return std::tuple(get_penalty(node), node.slot != config.slot(), node.replica_count);
      }));
}

bool exceeds_takeover_bound(const LoadModel& model, const pb::ChannelRecord& record,
                            const pb::RenditionConfig& rendition) {
  const TakeoverSpread spread(model, record, rendition, *model.find_node(rendition.candidates(0)),
                              0);
  return spread.exceeds_bound(*model.find_node(rendition.candidates(1)));
}

bool has_healthy_standby_capacity(const LoadModel& model, const pb::ChannelRecord& record,
                                  const pb::RenditionConfig& rendition) {
  const Node& primary = *model.find_node(rendition.candidates(0));
  const TakeoverSpread spread(model, record, rendition, primary, 0);
  const Constraints constraints{.peers = {&primary},
                                .basis = get_basis(record),
                                .uplink_bps = get_primary_uplink_bps(record.config(), rendition),
                                .spread = &spread};
  return std::ranges::any_of(model.get_nodes(), [&](const Node& node) {
    return constraints.check_node(model, node) == Constraints::Objections();
  });
}

std::optional<NodeId> choose_better_standby(const LoadModel& model, const pb::ChannelRecord& record,
                                            const pb::RenditionConfig& rendition) {
  const Node& primary = *model.find_node(rendition.candidates(0));
  const Node& standby = *model.find_node(rendition.candidates(1));
  TakeoverSpread spread(model, record, rendition, primary, 0);
  const int count = spread.get_count(standby);
  const int pressure = spread.get_pressure(standby, /*includes_rendition=*/true);
  const bool lacks_cpu = spread.lacks_cpu(standby, /*includes_rendition=*/true);
  const bool restores_bound = spread.exceeds_bound(standby);
  if (!restores_bound && count <= spread.get_target_count() && !lacks_cpu) return std::nullopt;
  spread.remove_standby(standby);
  const std::uint32_t slot = record.config().slot();
  const Constraints constraints{
      .peers = {&primary},
      .requires_new_zone = !standby.shares_zone(primary),
      .basis = get_basis(record),
      .uplink_bps = get_primary_uplink_bps(record.config(), rendition),
      .excluded_node = &standby,
      .spread = &spread,
      .seed = compute_hash(rendition.name(), record.config().id() + record.config().version())};
  // Several controllers may correct one excess at once. Many nodes tie under the coarse score, so
  // that they do not all choose the same one.
  const auto get_coarse_score = [&](const Node& node) {
    return std::tuple(node.is_slow, spread.get_count(node) >= spread.get_target_count(),
                      node.slot != slot);
  };
  const auto get_score = [&](const Node& node) { return spread.get_score(node, slot); };
  const Node* best = restores_bound ? choose_node(model, constraints, {}, get_coarse_score)
                                    : choose_node(model, constraints, {}, get_score);
  if (best == nullptr || spread.is_full(*best) ||
      model.lacks_uplink(*best, constraints.basis, constraints.uplink_bps)) {
    return std::nullopt;
  }
  if (!spread.accepts_encoder(*best) && count <= spread.get_max_count()) return std::nullopt;
  const bool is_healthy = best->health == NodeHealth::kHealthy && !best->is_slow;
  const bool lowers_count = is_healthy && spread.get_pressure(*best) == 0 &&
                            spread.get_count(*best) < spread.get_target_count();
  const bool lowers_pressure = lacks_cpu && spread.get_pressure(*best) < pressure &&
                               (is_healthy || !spread.lacks_cpu(*best));
  return restores_bound || lowers_count || lowers_pressure ? std::optional(best->id) : std::nullopt;
}

void set_first_standby(pb::RenditionConfig& rendition, const NodeId& node_id,
                       const LoadModel& model) {
  const Node& node = *model.find_node(node_id);
  // The standby that stays is the one that is further from `node`.
  const auto get_proximity = [&](int rank) {
    const Node* standby = model.find_node(rendition.candidates(rank));
    return std::tuple(standby != nullptr && standby->cabinet_index == node.cabinet_index,
                      standby == nullptr || standby->shares_zone(node));
  };
  if (get_proximity(1) <= get_proximity(2)) rendition.set_candidates(2, rendition.candidates(1));
  rendition.set_candidates(1, node_id);
}

}  // namespace vmesh::control
