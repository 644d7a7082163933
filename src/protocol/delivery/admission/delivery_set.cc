#include "delivery/admission/delivery_set.h"

#include <algorithm>
#include <span>

#include "core/digest.h"
#include "core/topology.h"
#include "delivery/relay/relay_tree.h"

namespace vmesh::delivery {
namespace {

constexpr std::uint64_t kDrawCount = 16;
constexpr std::size_t kCandidatesPerMember = 4;
// Outside the region, the backups of a set are spread over this many cabinets per further member.
constexpr std::size_t kRemoteBackupCabinetCount = 8;
// Fewer may be probes, or viewers that a fault has left here.
constexpr double kMinMemberViewerCount = 8;
constexpr Duration kCacheLifetime = 30s;

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

DeliverySet::DeliverySet(const Context& context, const pb::ChannelConfig& config)
    : context_(context), channel_id_(config.id()) {
  const Directory& directory = context.get_directory();
  for (const std::string_view name : sort_cabinets(directory, channel_id_)) {
    const std::set<NodeId>& node_ids = directory.get_cabinets().at(std::string(name));
    const auto node_id = std::ranges::find_if(
        node_ids, [&](const NodeId& id) { return is_available(*directory.find_node(id)); });
    if (node_id == node_ids.end()) continue;
    const pb::NodeInfo& node = *directory.find_node(*node_id);
    auto position = cabinets_.end();
    if (node.region() == context.get_settings().self.region()) {
      position = cabinets_.begin() + static_cast<std::ptrdiff_t>(region_cabinet_count_++);
      max_node_count_ = std::max(max_node_count_, node_ids.size());
    }
    cabinets_.insert(position, {node.cabinet(), get_zone(node), node_ids.size(), {}});
  }
  const auto region = std::span(cabinets_).first(region_cabinet_count_);
  std::stable_partition(region.begin(), region.end(), [&](const Cabinet& cabinet) {
    return has_replica(directory, config, cabinet.name);
  });
}

std::size_t DeliverySet::get_cabinet_count() const {
  return std::max<std::size_t>(1, region_cabinet_count_);
}

std::size_t DeliverySet::get_min_size() const {
  return std::min<std::size_t>(2, get_cabinet_count());
}

std::size_t DeliverySet::get_max_size() const { return get_cabinet_count() * max_node_count_; }

DeliverySet::Candidates DeliverySet::list_candidates(std::size_t size, bool is_cabinet_only,
                                                     bool is_secure) {
  const auto own_cabinet =
      std::ranges::find(cabinets_, context_.get_settings().self.cabinet(), &Cabinet::name);
  const bool lists_relays =
      !is_cabinet_only && (size <= region_cabinet_count_ || own_cabinet == cabinets_.end());
  // A cold channel needs few candidates, and each cabinet's first costs a pass over its nodes.
  const std::size_t max_count = kCandidatesPerMember * (size + 1);
  std::vector<NodeId> node_ids;
  const auto add_node = [&](Cabinet& cabinet, std::size_t position) {
    const pb::NodeInfo* node = node_ids.size() < max_count ? find_node(cabinet, position) : nullptr;
    if (node != nullptr && accepts_scheme(*node, is_secure)) node_ids.push_back(node->id());
  };
  for (std::size_t index = 0; lists_relays && index < region_cabinet_count_; ++index) {
    add_node(cabinets_[index], 0);
  }
  for (std::size_t position = lists_relays ? 1 : 0;
       own_cabinet != cabinets_.end() && position < own_cabinet->node_count; ++position) {
    add_node(*own_cabinet, position);
  }
  const std::size_t member_count = std::min(
      node_ids.size(), lists_relays ? size : divide_rounding_up(size, get_cabinet_count()));
  return {std::move(node_ids), member_count};
}

std::vector<NodeId> DeliverySet::list_members(std::size_t size) {
  std::vector<NodeId> node_ids;
  const std::size_t position_count = divide_rounding_up(size, get_cabinet_count());
  for (std::size_t index = 0; index < std::min(size, region_cabinet_count_); ++index) {
    for (std::size_t position = 0; position < position_count; ++position) {
      if (const pb::NodeInfo* node = find_node(cabinets_[index], position))
        node_ids.push_back(node->id());
    }
  }
  return node_ids;
}

std::vector<NodeId> DeliverySet::list_remote_routers() {
  std::vector<NodeId> node_ids;
  for (Cabinet& cabinet : cabinets_) {
    if (cabinet.name == context_.get_settings().self.cabinet()) continue;
    if (const pb::NodeInfo* node = find_node(cabinet, 0)) node_ids.push_back(node->id());
  }
  return node_ids;
}

std::size_t DeliverySet::estimate_size(double own_viewer_count) const {
  return own_viewer_count < kMinMemberViewerCount ? get_min_size() : compute_covering_size();
}

std::size_t DeliverySet::compute_covering_size() const {
  const pb::NodeInfo& self = context_.get_settings().self;
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(channel_id_);
  // A drain or a suppression has just made this node the last of its cabinet, but keeps its slot.
  const std::vector<NodeId> node_ids =
      self.slot() == config.slot()
          ? std::vector<NodeId>()
          : sort_nodes(context_.get_directory(), config, self.cabinet(), SIZE_MAX);
  const auto position =
      static_cast<std::size_t>(std::ranges::find(node_ids, self.id()) - node_ids.begin());
  std::size_t size = (position + 1) * get_cabinet_count();
  if (position == 0) {
    const auto region = std::span(cabinets_).first(region_cabinet_count_);
    const auto cabinet = std::ranges::find(region, self.cabinet(), &Cabinet::name);
    // That of a drained cabinet is unknown.
    size = cabinet == region.end() ? 0 : static_cast<std::size_t>(cabinet - region.begin()) + 1;
  }
  return std::clamp(size, get_min_size(), get_max_size());
}

const pb::NodeInfo* DeliverySet::select_backup(const pb::NodeInfo& node, std::size_t size,
                                               std::uint64_t seed, const Predicate& is_eligible) {
  const std::size_t position_count = divide_rounding_up(size, get_cabinet_count());
  for (const bool allows_same_zone : {false, true}) {
    std::vector<Cabinet*> own_region;
    std::vector<Cabinet*> other_regions;
    std::size_t member_cabinet_count = 0;
    for (std::size_t index = 0; index < cabinets_.size(); ++index) {
      Cabinet& cabinet = cabinets_[index];
      if (cabinet.name == node.cabinet() || (cabinet.zone == get_zone(node) && !allows_same_zone))
        continue;
      (index < region_cabinet_count_ ? own_region : other_regions).push_back(&cabinet);
      if (index < std::min(size, region_cabinet_count_)) ++member_cabinet_count;
    }
    if (const pb::NodeInfo* backup =
            draw_node(own_region, member_cabinet_count, position_count, seed, is_eligible)) {
      return backup;
    }
    // Each cabinet is backed up by those that follow it, so none is the backup of all regions.
    const auto successor = std::ranges::find_if(other_regions, [&](const Cabinet* cabinet) {
      return precedes_cabinet(channel_id_, node.cabinet(), cabinet->name);
    });
    std::rotate(other_regions.begin(), successor, other_regions.end());
    if (const pb::NodeInfo* backup =
            draw_node(other_regions, 1 + kRemoteBackupCabinetCount * (size - 1), position_count,
                      seed, is_eligible)) {
      return backup;
    }
  }
  return nullptr;
}

const pb::NodeInfo* DeliverySet::find_node(Cabinet& cabinet, std::size_t position) {
  if (position >= cabinet.node_count) return nullptr;
  const Directory& directory = context_.get_directory();
  if (position >= cabinet.node_ids.size()) {
    cabinet.node_ids = sort_nodes(directory, *directory.find_channel(channel_id_), cabinet.name,
                                  position == 0 ? 1 : cabinet.node_count);
  }
  const pb::NodeInfo* node = directory.find_node(cabinet.node_ids[position]);
  return is_available(*node) ? node : nullptr;
}

const pb::NodeInfo* DeliverySet::draw_node(const std::vector<Cabinet*>& cabinets,
                                           std::size_t cabinet_count, std::size_t position_count,
                                           std::uint64_t seed, const Predicate& is_eligible) {
  cabinet_count = std::min(cabinet_count, cabinets.size());
  for (std::uint64_t draw = 0; draw < kDrawCount && cabinet_count > 0; ++draw) {
    const std::uint64_t random = compute_hash({}, seed + draw);
    const pb::NodeInfo* node =
        find_node(*cabinets[random % cabinet_count], random / cabinet_count % position_count);
    if (node != nullptr && is_eligible(*node)) return node;
  }
  bool has_position = true;
  for (std::size_t position = 0; std::exchange(has_position, false); ++position) {
    for (Cabinet* cabinet : cabinets) {
      const pb::NodeInfo* node = find_node(*cabinet, position);
      if (node == nullptr) continue;
      if (is_eligible(*node)) return node;
      has_position = true;
    }
  }
  return nullptr;
}

DeliverySet& DeliverySetCache::get_set(const pb::ChannelConfig& config) {
  const std::uint64_t change_count = context_.get_directory().get_node_change_count();
  if (std::exchange(node_change_count_, change_count) != change_count) entries_.clear();
  auto entry = entries_.find(config.id());
  if (entry == entries_.end() || entry->second.config_version != config.version()) {
    entries_.erase(config.id());
    entry = entries_.emplace(config.id(), Entry{{context_, config}, config.version(), {}}).first;
  }
  entry->second.use_time = context_.get_time();
  return entry->second.set;
}

void DeliverySetCache::remove_expired() {
  std::erase_if(entries_, [&](const auto& entry) {
    return context_.get_time() - entry.second.use_time >= kCacheLifetime;
  });
}

}  // namespace vmesh::delivery
