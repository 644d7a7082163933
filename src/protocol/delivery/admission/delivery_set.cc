#include "delivery/admission/delivery_set.h"

#include <algorithm>

#include "core/topology.h"
#include "delivery/relay/relay_tree.h"

namespace vmesh::delivery {

DeliverySet::DeliverySet(const Directory& directory, const pb::ChannelConfig& config,
                         const pb::NodeInfo& self)
    : directory_(directory), config_(config), self_(self) {
  for (const std::string_view cabinet : sort_cabinets(directory, config.id())) {
    for (const NodeId& node_id : directory.get_cabinets().at(std::string(cabinet))) {
      const pb::NodeInfo* node = directory.find_node(node_id);
      if (node->suppressed()) continue;
      if (node->region() == self.region()) cabinets_.push_back(node);
      break;
    }
  }
}

std::size_t DeliverySet::get_min_size() const { return std::min<std::size_t>(2, cabinets_.size()); }

std::size_t DeliverySet::get_max_size() const {
  const auto own_cabinet = directory_.get_cabinets().find(self_.cabinet());
  return cabinets_.size() *
         (own_cabinet == directory_.get_cabinets().end() ? 1 : own_cabinet->second.size());
}

const pb::NodeInfo* DeliverySet::find_member(std::size_t index, std::size_t size) const {
  if (cabinets_.empty()) return nullptr;
  if (std::max(index + 1, size) <= cabinets_.size())
    return find_node(cabinets_[index]->cabinet(), 0);
  return find_node(self_.cabinet(), index / cabinets_.size());
}

const pb::NodeInfo* DeliverySet::find_backup(std::size_t index, std::size_t size,
                                             std::uint64_t random) const {
  const pb::NodeInfo* member = find_member(index, size);
  if (member == nullptr) return nullptr;
  const std::size_t member_count = std::clamp<std::size_t>(size, 1, cabinets_.size());
  for (std::size_t step = 0; step < cabinets_.size(); ++step) {
    const pb::NodeInfo& node =
        *cabinets_[step < member_count ? (random + step) % member_count : step];
    if (get_zone(node) == get_zone(*member)) continue;
    return find_node(node.cabinet(), index < size ? index / cabinets_.size() : 0);
  }
  return nullptr;
}

const pb::NodeInfo* DeliverySet::find_node(const std::string& cabinet, std::size_t position) const {
  for (const NodeId& node_id : sort_nodes(directory_, config_, cabinet, position + 1)) {
    const pb::NodeInfo* node = directory_.find_node(node_id);
    if (position-- == 0 && !node->suppressed()) return node;
  }
  return nullptr;
}

}  // namespace vmesh::delivery
