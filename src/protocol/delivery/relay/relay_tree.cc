#include "delivery/relay/relay_tree.h"

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>

#include "core/channel.h"
#include "core/digest.h"
#include "core/merge_archive.h"
#include "core/topology.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kRelayCount = 2;
constexpr std::size_t kFanOut = 8;
constexpr std::size_t kSubstituteCount = 4;
// Up to this many cabinets, the replicas have room for the second relays too.
constexpr std::size_t kMaxSmallCabinetCount = 8;
// The relays serve this many edges of their cabinet, which serve the others.
constexpr std::size_t kInnerEdgeCount = 48;
// A first relay is the first parent of kFanOut first relays, and the second parent of as many
// pairs.
constexpr std::size_t kMaxChildCabinetRelayCount = kFanOut * (1 + kRelayCount);
constexpr std::size_t kMaxFeederChildCount = 8;

using CabinetRank = std::pair<std::uint64_t, std::string_view>;

CabinetRank get_cabinet_rank(ChannelId channel_id, std::string_view cabinet) {
  return {compute_hash(cabinet, channel_id), cabinet};
}

std::vector<CabinetRank> rank_cabinets(const Directory& directory, ChannelId channel_id) {
  std::vector<CabinetRank> ranks;
  for (const auto& [name, node_ids] : directory.get_cabinets()) {
    ranks.push_back(get_cabinet_rank(channel_id, name));
  }
  std::ranges::sort(ranks);
  return ranks;
}

// A channel's cabinets in the order of its tree. One that has failed keeps its index, so its loss
// changes only the sources of its children.
class CabinetOrder {
 public:
  CabinetOrder(const Directory& directory, const pb::ChannelConfig& config,
               const Settings& settings)
      : directory_(directory),
        config_(config),
        self_(settings.self),
        root_count_(settings.root_cabinet_count),
        ranks_(rank_cabinets(directory, config.id())) {
    own_index_ = static_cast<std::size_t>(
        std::ranges::lower_bound(ranks_, get_cabinet_rank(config.id(), self_.cabinet())) -
        ranks_.begin());
  }

  [[nodiscard]] int get_own_level() const { return get_level(own_index_); }

  [[nodiscard]] bool is_small() const {
    return ranks_.size() <= std::min(kMaxSmallCabinetCount, root_count_);
  }

  // Returns how many relays may ask a replica.
  [[nodiscard]] std::size_t count_root_relays() const {
    return std::min(ranks_.size(), root_count_ + get_members(config_.membership()).size()) +
           (is_small() ? ranks_.size() : std::min(count_parents(), root_count_));
  }

  [[nodiscard]] bool has_child_cabinets() const { return own_index_ < count_parents(); }

  // Returns another stable cabinet with a replica. The cabinets spread evenly over those.
  [[nodiscard]] std::optional<std::size_t> select_replica_cabinet() const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      if (ranks_[index].second != self_.cabinet() &&
          has_replica(directory_, config_, ranks_[index].second)) {
        indexes.push_back(index);
      }
    }
    if (indexes.empty()) return std::nullopt;
    const std::size_t preferred_index = indexes[own_index_ % indexes.size()];
    if (is_stable(preferred_index)) return preferred_index;
    const std::size_t round = own_index_ / indexes.size();
    std::erase_if(indexes, [&](std::size_t index) { return !is_stable(index); });
    return indexes.empty() ? std::nullopt : std::optional(indexes[round % indexes.size()]);
  }

  // Returns the substitutes of a root's first relay, for when it reaches no replica.
  [[nodiscard]] std::vector<std::size_t> select_root_substitutes() const {
    std::vector<std::size_t> indexes;
    if (!is_small()) add_substitutes(self_.cabinet(), own_index_, kSubstituteCount, indexes);
    return indexes;
  }

  // Returns the two parents of this node's cabinet, and then its substitutes. Returns none for a
  // root, which a cabinet also becomes if fewer than two earlier ones are left, or if those are all
  // in one other zone. One of the first three thus survives the loss of any other zone.
  [[nodiscard]] std::vector<std::size_t> select_parents() const {
    if (own_index_ < root_count_ || has_replica(directory_, config_, self_.cabinet())) return {};
    const std::size_t first_index = get_first_parent_index(own_index_);
    std::vector<std::size_t> indexes;
    for (const std::size_t index : {first_index, first_index + 1}) {
      if (is_stable(index)) indexes.push_back(index);
    }
    add_substitutes(self_.cabinet(), own_index_, kRelayCount, indexes);
    if (indexes.size() < kRelayCount) return {};
    if (const std::string_view zone = get_cabinet_zone(indexes.front());
        zone == get_cabinet_zone(indexes.back()) && zone != get_zone(self_)) {
      add_substitutes(self_.cabinet(), own_index_, kRelayCount + 1, indexes, zone);
      if (indexes.size() == kRelayCount) return {};
    }
    add_substitutes(self_.cabinet(), own_index_, kRelayCount + kSubstituteCount, indexes);
    return indexes;
  }

  // Extends `indexes` to `count` other cabinets before `end_index`, by a hash of `child`. A first
  // relay prefers earlier levels, so that the tree gets no deeper.
  void add_substitutes(std::string_view child, std::size_t end_index, std::size_t count,
                       std::vector<std::size_t>& indexes,
                       std::optional<std::string_view> excluded_zone = {}) const {
    if (indexes.size() >= count) return;
    const std::uint64_t seed = compute_hash(child, config_.id());
    std::vector<std::tuple<bool, std::uint64_t, std::size_t>> candidates;
    for (std::size_t index = 0; index < std::min(end_index, ranks_.size()); ++index) {
      if (ranks_[index].second == self_.cabinet() || std::ranges::count(indexes, index) > 0)
        continue;
      candidates.emplace_back(end_index == own_index_ && get_level(index) >= get_own_level(),
                              compute_hash(ranks_[index].second, seed), index);
    }
    std::ranges::sort(candidates);
    for (const auto& [is_deep, hash, index] : candidates) {
      if (indexes.size() >= count) return;
      if (is_stable(index) && get_cabinet_zone(index) != excluded_zone) indexes.push_back(index);
    }
  }

  [[nodiscard]] Source create_source(std::size_t index, Source::Role role) const {
    return {
        .node_id = select_relays(directory_, config_, std::string(ranks_[index].second)).front(),
        .role = role,
        .is_guest = role == Source::Role::kSubstitute};
  }

 private:
  [[nodiscard]] std::size_t get_first_parent_index(std::size_t index) const {
    return (index - root_count_) / kFanOut;
  }

  [[nodiscard]] std::size_t count_parents() const {
    return ranks_.size() > root_count_ ? get_first_parent_index(ranks_.size() - 1) + kRelayCount
                                       : 0;
  }

  [[nodiscard]] int get_level(std::size_t index) const {
    int level = 0;
    for (; index >= root_count_; index = get_first_parent_index(index)) ++level;
    return level;
  }

  [[nodiscard]] std::string_view get_cabinet_zone(std::size_t index) const {
    const auto& node_ids = directory_.get_cabinets().at(std::string(ranks_[index].second));
    return get_zone(*directory_.find_node(*node_ids.begin()));
  }

  [[nodiscard]] bool is_stable(std::size_t index) const {
    return std::ranges::any_of(
        directory_.get_cabinets().at(std::string(ranks_[index].second)),
        [&](const NodeId& node_id) { return is_available(*directory_.find_node(node_id)); });
  }

  const Directory& directory_;
  const pb::ChannelConfig& config_;
  const pb::NodeInfo& self_;
  std::size_t root_count_;
  std::vector<CabinetRank> ranks_;
  std::size_t own_index_ = 0;
};

// Sets the tier and the regular sources of a node that is no relay.
void add_edge_sources(const Directory& directory, const pb::ChannelConfig& config,
                      const pb::NodeInfo& self, Route& route) {
  const std::set<NodeId>& node_ids = directory.get_cabinets().at(self.cabinet());
  std::vector<std::pair<std::uint64_t, std::string_view>> edges;
  if (node_ids.size() > kRelayCount + kInnerEdgeCount) {
    for (const NodeId& node_id : node_ids) {
      if (contains_node(route.relays, node_id)) continue;
      edges.emplace_back(compute_hash(node_id, config.id()), node_id);
    }
    std::ranges::sort(edges);
  }
  const auto own_index = static_cast<std::size_t>(
      std::ranges::find_if(edges, [&](const auto& edge) { return edge.second == self.id(); }) -
      edges.begin());
  if (own_index < kInnerEdgeCount) {
    for (const NodeId& node_id : route.relays) {
      route.sources.push_back({.node_id = node_id, .is_local = true});
    }
    route.max_child_count += std::min(
        kMaxFeederChildCount + kRelayCount * (edges.size() / kInnerEdgeCount), kInnerEdgeCount);
    return;
  }
  route.tier = pb::DeliveryMessage::TIER_OUTER_EDGE;
  ++route.depth;
  for (std::size_t offset = 0; offset < kInnerEdgeCount && route.sources.size() < kRelayCount;
       ++offset) {
    NodeId node_id(edges[(own_index + offset) % kInnerEdgeCount].second);
    if (!is_available(*directory.find_node(node_id))) continue;
    route.sources.push_back({.node_id = std::move(node_id), .is_local = true});
  }
}

// Orders the replicas so that `cabinet` prefers its own, and cabinets spread over the others.
void add_replicas(const Directory& directory, const pb::ChannelConfig& config,
                  const std::string& cabinet, std::vector<Source>& sources) {
  const std::uint64_t seed = compute_hash(cabinet, config.id());
  std::vector<std::tuple<bool, bool, std::uint64_t, NodeId>> ranks;
  for (const NodeId& node_id : get_members(config.membership())) {
    const pb::NodeInfo* node = directory.find_node(node_id);
    ranks.emplace_back(node == nullptr || node->cabinet() != cabinet,
                       node == nullptr || !is_available(*node), compute_hash(node_id, seed),
                       node_id);
  }
  std::sort(ranks.begin(), ranks.end());
  for (const auto& [is_remote, suppressed, hash, node_id] : ranks) {
    sources.push_back({.node_id = node_id, .is_origin = true, .is_local = !is_remote});
  }
  const auto& retiring_replicas = config.membership().retiring_replicas();
  std::vector<NodeId> retiring_ids(retiring_replicas.begin(), retiring_replicas.end());
  std::stable_partition(retiring_ids.begin(), retiring_ids.end(), [&](const NodeId& node_id) {
    const pb::NodeInfo* node = directory.find_node(node_id);
    return node != nullptr && is_available(*node);
  });
  for (const NodeId& node_id : retiring_ids) {
    if (is_member(config.membership(), node_id)) continue;
    // A holder of a merge's archive serves its playlists once they have ended.
    sources.push_back(
        {.node_id = node_id,
         .role = is_merge_archive(config) ? Source::Role::kRegular : Source::Role::kFetchOnly,
         .is_origin = true});
  }
}

}  // namespace

std::vector<std::string_view> sort_cabinets(const Directory& directory, ChannelId channel_id) {
  std::vector<std::string_view> names;
  for (const auto& [hash, name] : rank_cabinets(directory, channel_id)) names.push_back(name);
  return names;
}

bool has_replica(const Directory& directory, const pb::ChannelConfig& config,
                 std::string_view cabinet) {
  return std::ranges::any_of(get_members(config.membership()), [&](const NodeId& node_id) {
    const pb::NodeInfo* node = directory.find_node(node_id);
    return node != nullptr && node->cabinet() == cabinet;
  });
}

bool has_root_slot(const Directory& directory, const pb::ChannelConfig& config,
                   const Settings& settings, const NodeId& node_id) {
  const pb::NodeInfo* node = directory.find_node(node_id);
  if (node == nullptr || node->slot() != config.slot()) return false;
  if (directory.get_cabinets().size() <= settings.root_cabinet_count) return true;
  return get_cabinet_rank(config.id(), node->cabinet()) <
         rank_cabinets(directory, config.id())[settings.root_cabinet_count];
}

std::vector<NodeId> sort_nodes(const Directory& directory, const pb::ChannelConfig& config,
                               const std::string& cabinet, std::size_t count) {
  const auto entry = directory.get_cabinets().find(cabinet);
  if (entry == directory.get_cabinets().end()) return {};
  std::vector<std::tuple<bool, std::size_t, std::uint64_t, std::string_view>> ranks;
  for (const NodeId& node_id : entry->second) {
    const pb::NodeInfo& node = *directory.find_node(node_id);
    const std::uint32_t slot_offset = node.slot() - config.slot();  // Wraps for lower slots.
    ranks.emplace_back(!is_available(node), std::min<std::size_t>(slot_offset, kRelayCount),
                       compute_hash(node_id, config.id()), node_id);
  }
  count = std::min(count, ranks.size());
  std::ranges::partial_sort(ranks, ranks.begin() + static_cast<std::ptrdiff_t>(count));
  std::vector<NodeId> node_ids;
  node_ids.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    node_ids.emplace_back(std::get<std::string_view>(ranks[index]));
  }
  return node_ids;
}

std::vector<NodeId> select_relays(const Directory& directory, const pb::ChannelConfig& config,
                                  const std::string& cabinet) {
  return sort_nodes(directory, config, cabinet, kRelayCount);
}

bool relays_serve_cabinet(const Directory& directory, const pb::NodeInfo& self) {
  const auto cabinet = directory.get_cabinets().find(self.cabinet());
  return cabinet != directory.get_cabinets().end() &&
         cabinet->second.size() <= kRelayCount + kInnerEdgeCount;
}

Route compute_route(const Directory& directory, const pb::ChannelConfig& config,
                    const Settings& settings) {
  const pb::NodeInfo& self = settings.self;
  Route route;
  route.membership = config.membership();
  // The archive's replicas may be gone. A quorum of its channel's is one of the archive too, or has
  // a holder, which confirms only a final live edge.
  if (const pb::ChannelConfig* owner = directory.find_channel(get_base_name(config.name()));
      owner != nullptr && is_merge_archive(config)) {
    *route.membership.mutable_replicas() = owner->membership().replicas();
  }
  route.relays = select_relays(directory, config, self.cabinet());
  const CabinetOrder cabinets(directory, config, settings);
  std::vector<std::size_t> parents = cabinets.select_parents();
  route.depth = parents.empty() ? 0 : cabinets.get_own_level();
  if (contains_node(list_assigned_nodes(config.membership()), self.id())) {
    route.max_child_count = cabinets.count_root_relays();
  }
  const auto own_cabinet = directory.get_cabinets().find(self.cabinet());
  const std::size_t edge_count =
      own_cabinet == directory.get_cabinets().end()
          ? kInnerEdgeCount
          : std::min(kInnerEdgeCount,
                     std::max(own_cabinet->second.size(), kRelayCount) - kRelayCount);
  // A node that the directory lacks relays for itself, unless its cabinet has two others.
  if (route.relays.empty() || route.relays.front() == self.id()) {
    route.tier = pb::DeliveryMessage::TIER_FIRST_RELAY;
    route.max_child_count += 1 + edge_count;
    if (cabinets.has_child_cabinets()) route.max_child_count += kMaxChildCabinetRelayCount;
    if (parents.empty()) {
      add_replicas(directory, config, self.cabinet(), route.sources);
      for (const std::size_t index : cabinets.select_root_substitutes()) {
        route.sources.push_back(cabinets.create_source(index, Source::Role::kSubstitute));
      }
    }
    for (const std::size_t index : parents) {
      route.sources.push_back(cabinets.create_source(index, route.sources.size() < kRelayCount
                                                                ? Source::Role::kRegular
                                                                : Source::Role::kSubstitute));
    }
    return route;
  }
  ++route.depth;
  std::vector<std::size_t> indexes;
  if (route.relays.size() < kRelayCount || route.relays.back() == self.id()) {
    route.tier = pb::DeliveryMessage::TIER_SECOND_RELAY;
    route.max_child_count += edge_count;
    route.sources.push_back({.node_id = route.relays.front(), .is_local = true});
    // A replica's cabinet has the first viewers, so it carries the channel anyway.
    const std::optional<std::size_t> index =
        parents.empty() ? cabinets.select_replica_cabinet() : parents[1];
    // A child cabinet may already take this node for the first relay, which needs the replicas.
    if (!index || cabinets.is_small() || (parents.empty() && cabinets.has_child_cabinets())) {
      add_replicas(directory, config, self.cabinet(), route.sources);
      return route;
    }
    route.sources.push_back(cabinets.create_source(*index, Source::Role::kRegular));
    route.sources.back().is_guest = parents.empty();
    indexes.push_back(*index);
  } else {
    add_edge_sources(directory, config, self, route);
  }
  const std::size_t regular_count = indexes.size();
  cabinets.add_substitutes(self.id(), SIZE_MAX, regular_count + kSubstituteCount, indexes);
  for (const std::size_t index : std::span(indexes).subspan(regular_count)) {
    route.sources.push_back(cabinets.create_source(index, Source::Role::kSubstitute));
  }
  return route;
}

bool precedes_cabinet(ChannelId channel_id, std::string_view cabinet,
                      std::string_view other_cabinet) {
  return get_cabinet_rank(channel_id, cabinet) < get_cabinet_rank(channel_id, other_cabinet);
}

}  // namespace vmesh::delivery
