#include "delivery/relay/relay_tree.h"

#include <algorithm>
#include <tuple>

#include "core/channel.h"
#include "core/digest.h"
#include "core/merge_archive.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kRelayCount = 2;
constexpr std::size_t kRootCabinetCount = 8;
constexpr std::size_t kFanOut = 8;

// Returns the two parent cabinets of `cabinet`, or none for a root.
std::vector<std::string> select_parents(const Directory& directory, const pb::ChannelConfig& config,
                                        const std::string& cabinet) {
  using Rank = std::pair<std::uint64_t, std::string>;
  const Rank own_rank{compute_hash(cabinet, config.id()), cabinet};
  const auto is_stable = [&](const NodeId& node_id) {
    return !directory.find_node(node_id)->suppressed();
  };
  std::vector<Rank> predecessors;
  for (const auto& [name, node_ids] : directory.get_cabinets()) {
    Rank rank{compute_hash(name, config.id()), name};
    if (rank < own_rank && std::any_of(node_ids.begin(), node_ids.end(), is_stable)) {
      predecessors.push_back(std::move(rank));
    }
  }
  if (predecessors.size() < kRootCabinetCount) return {};
  std::sort(predecessors.begin(), predecessors.end());
  const std::size_t index = (predecessors.size() - kRootCabinetCount) / kFanOut;
  return {predecessors[index].second, predecessors[index + 1].second};
}

// Orders the replicas so that `cabinet` prefers its own, and cabinets spread over the others.
void add_replicas(const Directory& directory, const pb::ChannelConfig& config,
                  const std::string& cabinet, Source::Role role, std::vector<Source>& sources) {
  const std::uint64_t seed = compute_hash(cabinet, config.id());
  std::vector<std::tuple<bool, bool, std::uint64_t, NodeId>> ranks;
  for (const NodeId& node_id : get_members(config.membership())) {
    const pb::NodeInfo* node = directory.find_node(node_id);
    ranks.emplace_back(node == nullptr || node->cabinet() != cabinet,
                       node == nullptr || node->suppressed(), compute_hash(node_id, seed), node_id);
  }
  std::sort(ranks.begin(), ranks.end());
  for (const auto& [is_remote, suppressed, hash, node_id] : ranks) {
    sources.push_back(
        {.node_id = node_id, .role = role, .is_origin = true, .is_local = !is_remote});
  }
  const auto& retiring_replicas = config.membership().retiring_replicas();
  std::vector<NodeId> retiring_ids(retiring_replicas.begin(), retiring_replicas.end());
  std::stable_partition(retiring_ids.begin(), retiring_ids.end(), [&](const NodeId& node_id) {
    const pb::NodeInfo* node = directory.find_node(node_id);
    return node != nullptr && !node->suppressed();
  });
  for (const NodeId& node_id : retiring_ids) {
    if (is_member(config.membership(), node_id)) continue;
    // A holder of a merge's archive serves its playlists once they have ended.
    sources.push_back({.node_id = node_id,
                       .role = is_merge_archive(config) ? role : Source::Role::kFetchOnly,
                       .is_origin = true});
  }
}

}  // namespace

std::vector<NodeId> select_relays(const Directory& directory, const pb::ChannelConfig& config,
                                  const std::string& cabinet) {
  const auto entry = directory.get_cabinets().find(cabinet);
  if (entry == directory.get_cabinets().end()) return {};
  std::vector<std::tuple<bool, std::size_t, std::uint64_t, std::string_view>> ranks;
  for (const NodeId& node_id : entry->second) {
    const pb::NodeInfo& node = *directory.find_node(node_id);
    const std::uint32_t slot_offset = node.slot() - config.slot();  // Wraps for lower slots.
    ranks.emplace_back(node.suppressed(), std::min<std::size_t>(slot_offset, kRelayCount),
                       compute_hash(node_id, config.id()), node_id);
  }
  std::sort(ranks.begin(), ranks.end());
  std::vector<NodeId> relays;
  for (std::size_t index = 0; index < std::min(kRelayCount, ranks.size()); ++index) {
    relays.emplace_back(std::get<std::string_view>(ranks[index]));
  }
  return relays;
}

Route compute_route(const Directory& directory, const pb::ChannelConfig& config,
                    const pb::NodeInfo& self) {
  Route route;
  route.membership = config.membership();
  // The archive's replicas may be gone. A quorum of its channel's is one of the archive too, or has
  // a holder, which confirms only a final live edge.
  if (const pb::ChannelConfig* owner = directory.find_channel(get_base_name(config.name()));
      owner != nullptr && is_merge_archive(config)) {
    *route.membership.mutable_replicas() = owner->membership().replicas();
  }
  route.relays = select_relays(directory, config, self.cabinet());
  for (const NodeId& node_id : route.relays) {
    if (node_id == self.id()) break;
    route.sources.push_back({.node_id = node_id, .is_local = true});
  }
  bool is_root = false;
  if (route.sources.size() < kRelayCount) {
    const bool is_first = route.sources.empty();
    route.tier =
        is_first ? pb::DeliveryMessage::TIER_FIRST_RELAY : pb::DeliveryMessage::TIER_SECOND_RELAY;
    const std::vector<std::string> parents = select_parents(directory, config, self.cabinet());
    is_root = parents.empty();
    for (std::size_t index = is_first ? 0 : 1; index < parents.size(); ++index) {
      route.sources.push_back(
          {.node_id = select_relays(directory, config, parents[index]).front()});
    }
  }
  add_replicas(directory, config, self.cabinet(),
               is_root ? Source::Role::kRegular : Source::Role::kFallback, route.sources);
  return route;
}

}  // namespace vmesh::delivery
