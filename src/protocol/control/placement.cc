#include "control/placement.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>
#include <vector>

#include "control/slot_balance.h"
#include "core/digest.h"

namespace vmesh::control {
namespace {

using Node = LoadModel::Node;

// A successor encodes its backlog at several times its cost, so a node that is merely within its
// budget after a takeover catches up slowly. Above this share, first standbys go by load.
constexpr double kCatchUpUtilization = 0.5;
constexpr double kUtilizationStep = 0.1;  // Nodes within one step tie, so that the slot can decide.
// Above this many steps, a first standby is replaced, if necessary by a suppressed node.
constexpr int kMaxPressure = 2;

// Returns 0 if `added_load` fits into the node's budget.
double get_overload(const Node& node, Microcores added_load) {
  return std::max(0.0, get_utilization(node, added_load) - 1);
}

Microcores get_encoder_cost(const pb::ChannelRecord& record, const pb::RenditionConfig& rendition) {
  return rendition.cpu_us_per_frame() == 0 ? 0 : get_rendition_cost(record, rendition);
}

// How the first standbys of one cabinet's primaries are spread over the other cabinets, and how
// well each node suits one more rendition, whose encoder needs `cost`.
class TakeoverSpread {
 public:
  TakeoverSpread(const LoadModel& model, std::size_t cabinet_index, int added_count,
                 Microcores cost)
      : cabinet_index_(cabinet_index),
        cost_(cost),
        counts_(model.get_takeover_counts(cabinet_index, LoadModel::Scope::kAll)),
        encoder_counts_(model.get_takeover_counts(cabinet_index, LoadModel::Scope::kEncoders)) {
    const auto compute_limit = [&](const std::vector<int>& counts, double factor,
                                   NodeHealth worst_health) {
      const int total_count = std::accumulate(counts.begin(), counts.end(), added_count);
      const int cabinet_count =
          std::max(1, model.count_other_cabinets(cabinet_index, worst_health));
      return static_cast<int>(std::ceil(factor * total_count / cabinet_count)) + 1;
    };
    max_count_ = compute_limit(counts_, 1.5, NodeHealth::kSuppressed);
    max_encoder_count_ = compute_limit(encoder_counts_, 1.5, NodeHealth::kSuppressed);
    target_count_ = std::min(max_count_, compute_limit(counts_, 1, NodeHealth::kHealthy));
  }

  [[nodiscard]] int get_count(const Node& node) const { return counts_[node.cabinet_index]; }
  [[nodiscard]] int get_target_count() const { return target_count_; }
  [[nodiscard]] int get_max_count() const { return max_count_; }
  [[nodiscard]] bool is_full(const Node& node) const {
    return node.is_draining || get_count(node) >= max_count_;
  }
  // The bound also holds among the encoders alone, which are nearly all of a takeover's work.
  [[nodiscard]] bool accepts_encoder(const Node& node) const {
    return cost_ == 0 || encoder_counts_[node.cabinet_index] < max_encoder_count_;
  }
  // True if the rendition, whose first standby is `node`, counts towards an excess there.
  [[nodiscard]] bool exceeds_bound(const Node& node) const {
    return get_count(node) > max_count_ ||
           (cost_ != 0 && encoder_counts_[node.cabinet_index] > max_encoder_count_);
  }
  // Stops counting the rendition, whose first standby is `node`.
  void remove_standby(const Node& node) {
    --counts_[node.cabinet_index];
    if (cost_ != 0) --encoder_counts_[node.cabinet_index];
  }
  // Returns the steps by which the loss of the cabinet takes `node` above kCatchUpUtilization. A
  // rendition without an encoder does not compete for CPU, and gets 0.
  [[nodiscard]] int get_pressure(const Node& node, bool includes_rendition = false) const {
    const Microcores load =
        node.get_takeover(cabinet_index_).load + (includes_rendition ? 0 : cost_);
    const double excess = get_utilization(node, load) - kCatchUpUtilization;
    return cost_ == 0 || excess <= 0 ? 0 : static_cast<int>(std::ceil(excess / kUtilizationStep));
  }
  [[nodiscard]] bool lacks_cpu(const Node& node) const { return get_pressure(node) > kMaxPressure; }

  // Lower is better.
  [[nodiscard]] auto get_score(const Node& node, std::uint32_t slot) const {
    const int count = get_count(node);
    return std::tuple(get_pressure(node), count >= target_count_,
                      node.get_takeover(cabinet_index_).count, node.slot != slot, count,
                      get_utilization(node, node.get_max_takeover_load() + cost_));
  }

 private:
  std::size_t cabinet_index_;
  Microcores cost_;
  std::vector<int> counts_;
  std::vector<int> encoder_counts_;
  int max_encoder_count_ = 0;
  int target_count_ = 0;  // Per cabinet, unless CPU is short.
  int max_count_ = 0;     // Per cabinet, in any case.
};

// Which nodes qualify for one role.
struct Constraints {
  std::vector<std::size_t> excluded_cabinet_indexes;
  NodeHealth worst_health = NodeHealth::kSuppressed;
  bool requires_disk = false;
  std::optional<std::int64_t> required_bytes;
  const Node* excluded_node = nullptr;
  const std::set<NodeId>* avoided_nodes = nullptr;
  // For a first standby. Its bound and its CPU outrank suppression.
  const TakeoverSpread* spread = nullptr;
  std::uint64_t seed = 0;
};

template <typename Range>
std::vector<std::size_t> get_cabinet_indexes(const LoadModel& model, const Range& node_ids) {
  std::vector<std::size_t> indexes;
  for (const NodeId& node_id : node_ids) {
    if (const Node* node = model.find_node(node_id)) indexes.push_back(node->cabinet_index);
  }
  return indexes;
}

// Returns the qualifying node with the lowest score, preferring healthy ones, or null.
template <typename GetScore>
const Node* choose_node(const LoadModel& model, const Constraints& constraints,
                        const GetScore& get_score) {
  const auto get_rank = [&](const Node& node) {
    const bool is_avoided =
        constraints.avoided_nodes != nullptr && constraints.avoided_nodes->contains(node.id);
    const std::uint64_t tie_breaker = (node.id_hash ^ constraints.seed) * 0x9E3779B97F4A7C15ULL;
    return std::tuple(constraints.spread != nullptr && constraints.spread->is_full(node),
                      constraints.spread != nullptr && !constraints.spread->accepts_encoder(node),
                      constraints.spread != nullptr && constraints.spread->lacks_cpu(node),
                      is_avoided || node.health != NodeHealth::kHealthy, get_score(node),
                      tie_breaker);
  };
  const Node* best = nullptr;
  decltype(get_rank(*best)) best_rank;
  for (const Node& node : model.get_nodes()) {
    if (node.health > constraints.worst_health || &node == constraints.excluded_node ||
        (constraints.requires_disk && node.disk_unavailable) ||
        (constraints.required_bytes && !node.has_space(*constraints.required_bytes)) ||
        std::ranges::count(constraints.excluded_cabinet_indexes, node.cabinet_index) != 0) {
      continue;
    }
    const auto rank = get_rank(node);
    if (best == nullptr || rank < best_rank) {
      best = &node;
      best_rank = rank;
    }
  }
  return best;
}

std::optional<NodeId> get_id(const Node* node) {
  return node == nullptr ? std::nullopt : std::optional(node->id);
}

// Returns the best node for a group of primaries that needs `cost`.
const Node* choose_primary(const LoadModel& model, std::uint32_t slot, Microcores cost,
                           const Constraints& constraints) {
  return choose_node(model, constraints, [&](const Node& node) {
    // Room for takeovers counts only among the nodes that can run the primary at all.
    const bool lacks_reserve = !has_reserve(node, cost);
    return std::tuple(get_overload(node, cost), lacks_reserve, !lacks_reserve && node.slot != slot,
                      get_utilization(node, cost));
  });
}

const Node* choose_next_candidate(const LoadModel& model, const pb::ChannelRecord& record,
                                  const pb::RenditionConfig& rendition, Constraints constraints) {
  const std::uint32_t slot = record.config().slot();
  const Microcores cost = get_rendition_cost(record, rendition);
  const std::vector<std::size_t> cabinets = get_cabinet_indexes(model, rendition.candidates());
  constraints.excluded_cabinet_indexes = cabinets;
  constraints.seed = compute_hash(rendition.name(), record.config().id() + cabinets.size());

  if (cabinets.empty()) return choose_primary(model, slot, cost, constraints);
  // A second standby becomes the first standby of the candidate before it.
  const TakeoverSpread spread(model, cabinets.back(), 1, get_encoder_cost(record, rendition));
  if (cabinets.size() == 1) {
    constraints.spread = &spread;
    return choose_node(model, constraints,
                       [&](const Node& node) { return spread.get_score(node, slot); });
  }
  return choose_node(model, constraints, [&](const Node& node) {
    return std::tuple(get_overload(node, cost) > 0, node.slot != slot, node.standby_count,
                      spread.get_count(node));
  });
}

// Returns the node for all primaries of `record`, or null if none has the reserve for them.
const Node* choose_ladder_node(const LoadModel& model, const pb::ChannelRecord& record,
                               Constraints constraints) {
  const Microcores cost = get_group_cost(record, list_renditions(record.config()));
  constraints.seed = record.config().id();
  const Node* node = choose_primary(model, record.config().slot(), cost, constraints);
  return node != nullptr && has_reserve(*node, cost) ? node : nullptr;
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

double get_mean_utilization(const LoadModel& model) {
  Microcores load = 0;
  Microcores budget = 0;
  for (const Node& node : model.get_nodes()) {
    if (node.health != NodeHealth::kHealthy) continue;
    load += node.primary_load;
    budget += node.budget;
  }
  return static_cast<double>(load) / static_cast<double>(std::max<Microcores>(1, budget));
}

// Returns null if the primaries of `group`, which share a node, can stay.
const Node* choose_less_loaded_primary(const LoadModel& model, const pb::ChannelRecord& record,
                                       const std::vector<int>& group) {
  const pb::RenditionConfig& rendition = record.config().renditions(group.front());
  const Microcores cost = get_group_cost(record, group);
  const Node* primary = model.find_node(rendition.candidates(0));
  const double mean = get_mean_utilization(model);
  if (cost == 0 || primary == nullptr || get_utilization(*primary, 0) < kBusyUtilization ||
      get_utilization(*primary, -cost) < mean) {
    return nullptr;
  }
  const pb::ChannelConfig& config = record.config();
  const Constraints constraints{
      .worst_health = NodeHealth::kHealthy,
      .seed = compute_hash(rendition.name(), config.id() + config.version())};
  // Many nodes tie under this score, so that concurrent corrections choose different ones. A
  // preference for the slot would leave too few (journal/multi-host-runs.md).
  const Node* best = choose_node(model, constraints, [&](const Node& node) {
    return std::tuple(get_utilization(node, 0) > mean, get_utilization(node, cost / 2) > mean);
  });
  const bool is_better = best != nullptr && get_utilization(*best, 0) <= mean &&
                         get_utilization(*best, 0) < get_utilization(*primary, -cost);
  return is_better ? best : nullptr;
}

}  // namespace

bool place_channel(LoadModel& model, pb::ChannelRecord& record,
                   const std::set<NodeId>& avoided_nodes) {
  pb::ChannelConfig& config = *record.mutable_config();
  model.remove_channel(config.name());
  config.set_slot(choose_slot(model, config.id()));
  config.clear_membership();
  config.mutable_membership()->set_number(1);
  Constraints constraints{
      .requires_disk = true, .avoided_nodes = &avoided_nodes, .seed = config.id()};
  for (int index = 0; index < kReplicaCount; ++index) {
    const Node* replica = choose_node(model, constraints, [&](const Node& node) {
      return std::tuple(!node.has_unreserved_space(0), node.slot != config.slot(),
                        node.replica_count);
    });
    if (replica == nullptr) return false;
    config.mutable_membership()->add_replicas(replica->id);
    constraints.excluded_cabinet_indexes.push_back(replica->cabinet_index);
  }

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

std::optional<NodeId> choose_candidate(const LoadModel& model, const pb::ChannelRecord& record,
                                       const pb::RenditionConfig& rendition,
                                       NodeHealth worst_health) {
  return get_id(choose_next_candidate(model, record, rendition, {.worst_health = worst_health}));
}

std::optional<NodeId> choose_replacement_replica(const LoadModel& model,
                                                 const pb::ChannelRecord& record,
                                                 const NodeId& old_member, ReplicaSize size) {
  const pb::ChannelConfig& config = record.config();
  const std::vector<NodeId> failed(record.failed_replicas().begin(),
                                   record.failed_replicas().end());
  const auto failed_cabinet_indexes = get_cabinet_indexes(model, failed);
  std::vector<NodeId> remaining(config.membership().replicas().begin(),
                                config.membership().replicas().end());
  std::erase(remaining, old_member);
  const Constraints constraints{.excluded_cabinet_indexes = get_cabinet_indexes(model, remaining),
                                .requires_disk = true,
                                .required_bytes = size.stored_bytes,
                                .excluded_node = model.find_node(old_member),
                                .seed = compute_hash({}, config.id() + config.version())};
  return get_id(choose_node(model, constraints, [&](const Node& node) {
    return std::tuple(std::ranges::count(failed, node.id),
                      std::ranges::count(failed_cabinet_indexes, node.cabinet_index),
                      !node.has_unreserved_space(size.demand_bytes), node.repair_count,
                      node.slot != config.slot(), node.replica_count);
  }));
}

bool exceeds_takeover_bound(const LoadModel& model, const pb::ChannelRecord& record,
                            const pb::RenditionConfig& rendition) {
  const TakeoverSpread spread(model, model.find_node(rendition.candidates(0))->cabinet_index, 0,
                              get_encoder_cost(record, rendition));
  return spread.exceeds_bound(*model.find_node(rendition.candidates(1)));
}

bool has_healthy_standby_capacity(const LoadModel& model, const pb::ChannelRecord& record,
                                  const pb::RenditionConfig& rendition) {
  const std::size_t cabinet_index = model.find_node(rendition.candidates(0))->cabinet_index;
  const TakeoverSpread spread(model, cabinet_index, 0, get_encoder_cost(record, rendition));
  return std::ranges::any_of(model.get_nodes(), [&](const Node& node) {
    return node.health == NodeHealth::kHealthy && node.cabinet_index != cabinet_index &&
           !spread.is_full(node) && spread.accepts_encoder(node) && !spread.lacks_cpu(node);
  });
}

std::optional<NodeId> choose_better_standby(const LoadModel& model, const pb::ChannelRecord& record,
                                            const pb::RenditionConfig& rendition) {
  const Node& primary = *model.find_node(rendition.candidates(0));
  const Node& standby = *model.find_node(rendition.candidates(1));
  TakeoverSpread spread(model, primary.cabinet_index, 0, get_encoder_cost(record, rendition));
  const int count = spread.get_count(standby);
  const int pressure = spread.get_pressure(standby, /*includes_rendition=*/true);
  const bool restores_bound = spread.exceeds_bound(standby);
  if (!restores_bound && count <= spread.get_target_count() && pressure <= kMaxPressure)
    return std::nullopt;
  spread.remove_standby(standby);
  const std::uint32_t slot = record.config().slot();
  const Constraints constraints{
      .excluded_cabinet_indexes = {primary.cabinet_index},
      .excluded_node = &standby,
      .spread = &spread,
      .seed = compute_hash(rendition.name(), record.config().id() + record.config().version())};
  // Several controllers may correct one excess at once. Many nodes tie under the coarse score, so
  // that they do not all choose the same one.
  const auto get_coarse_score = [&](const Node& node) {
    return std::tuple(spread.get_count(node) >= spread.get_target_count(), node.slot != slot);
  };
  const auto get_score = [&](const Node& node) { return spread.get_score(node, slot); };
  const Node* best = restores_bound ? choose_node(model, constraints, get_coarse_score)
                                    : choose_node(model, constraints, get_score);
  if (best == nullptr || spread.is_full(*best)) return std::nullopt;
  if (!spread.accepts_encoder(*best) && count <= spread.get_max_count()) return std::nullopt;
  const bool is_healthy = best->health == NodeHealth::kHealthy;
  const bool lowers_count = is_healthy && spread.get_pressure(*best) == 0 &&
                            spread.get_count(*best) < spread.get_target_count();
  const bool lowers_pressure = pressure > kMaxPressure && spread.get_pressure(*best) < pressure &&
                               (is_healthy || !spread.lacks_cpu(*best));
  return restores_bound || lowers_count || lowers_pressure ? std::optional(best->id) : std::nullopt;
}

void set_first_standby(pb::RenditionConfig& rendition, const NodeId& node_id,
                       const LoadModel& model) {
  const Node* standby = model.find_node(rendition.candidates(1));
  if (standby != nullptr && standby->cabinet_index != model.find_node(node_id)->cabinet_index) {
    rendition.set_candidates(2, standby->id);
  }
  rendition.set_candidates(1, node_id);
}

}  // namespace vmesh::control
