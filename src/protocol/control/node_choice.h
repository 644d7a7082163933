#pragma once

// Finds the best node for one role.

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "control/load_model.h"
#include "control/takeover_spread.h"

namespace vmesh::control {

// Which nodes qualify for one role.
struct Constraints {
  using Node = LoadModel::Node;

  // The other holders of the role. Their cabinets are excluded, and their zones come last.
  std::vector<const Node*> peers;
  bool requires_new_zone = false;
  NodeHealth worst_health = NodeHealth::kSuppressed;
  bool requires_disk = false;
  std::optional<std::int64_t> required_bytes;
  Basis basis = Basis::kOnAir;
  std::int64_t uplink_bps = 0;
  const Node* excluded_node = nullptr;
  const std::set<NodeId>* avoided_nodes = nullptr;
  // For a first standby. Its bound and its CPU outrank suppression.
  const TakeoverSpread* spread = nullptr;
  std::uint64_t seed = 0;

  // The reasons against a node, gravest first. They outrank every score.
  using Objections = std::tuple<int, bool, bool, bool, bool, bool>;

  // Returns nothing if `node` does not qualify.
  [[nodiscard]] std::optional<Objections> check_node(const LoadModel& model,
                                                     const Node& node) const;
};

// A score may prefer the channel's slot. If so, a node there that has no objection, and of which
// `is_unsurpassed` holds, must score lower than every node elsewhere. The search then takes time in
// proportion to the cabinets, and not to the nodes.
struct SlotPreference {
  std::uint32_t slot = 0;
  std::function<bool(const LoadModel::Node&)> is_unsurpassed;  // Empty without a preference.
};

// Returns the qualifying node with the fewest objections and then the lowest score, or null.
template <typename GetScore>
const LoadModel::Node* choose_node(const LoadModel& model, const Constraints& constraints,
                                   const SlotPreference& preference, const GetScore& get_score) {
  const LoadModel::Node* best = nullptr;
  Constraints::Objections best_objections;
  std::pair<decltype(get_score(*best)), std::uint64_t> best_rank;
  const auto consider_node = [&](const LoadModel::Node& node) {
    const auto objections = constraints.check_node(model, node);
    if (!objections || (best != nullptr && *objections > best_objections)) return;
    const std::uint64_t tie_breaker = (node.id_hash ^ constraints.seed) * 0x9E3779B97F4A7C15ULL;
    const std::pair rank(get_score(node), tie_breaker);
    if (best != nullptr && *objections == best_objections && rank >= best_rank) return;
    best = &node;
    best_objections = *objections;
    best_rank = rank;
  };
  const auto slot = model.get_slots().find(preference.slot);
  if (preference.is_unsurpassed && slot != model.get_slots().end()) {
    for (const std::size_t index : slot->second.node_indexes) {
      consider_node(model.get_nodes()[index]);
    }
    if (best != nullptr && best_objections == Constraints::Objections() &&
        preference.is_unsurpassed(*best)) {
      return best;
    }
  }
  for (const LoadModel::Node& node : model.get_nodes()) consider_node(node);
  return best;
}

// Omits unknown ids.
template <typename Range>
[[nodiscard]] std::vector<const LoadModel::Node*> find_nodes(const LoadModel& model,
                                                             const Range& node_ids) {
  std::vector<const LoadModel::Node*> nodes;
  for (const NodeId& node_id : node_ids) {
    if (const LoadModel::Node* node = model.find_node(node_id)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace vmesh::control
