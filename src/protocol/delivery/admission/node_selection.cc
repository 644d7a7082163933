#include "delivery/admission/node_selection.h"

#include <iterator>

#include "core/digest.h"

namespace vmesh::delivery {
namespace {

constexpr int kDrawCount = 8;
constexpr std::size_t kPartnerCount = 16;
constexpr Duration kPartnerLifetime = 4s;

template <typename Container>
const auto& draw_element(Context& context, const Container& container) {
  const std::uint64_t index = (context.generate_token() >> 1U) % container.size();
  return *std::next(container.begin(), static_cast<std::ptrdiff_t>(index));
}

std::size_t count_nodes(const Directory::CabinetMap& cabinets,
                        const std::string& excluded_cabinet) {
  std::size_t node_count = 0;
  for (const auto& [cabinet, node_ids] : cabinets) {
    if (cabinet != excluded_cabinet) node_count += node_ids.size();
  }
  return node_count;
}

// Returns the cabinet of the node with `index` among those that count_nodes counts, and reduces
// `index` to the node's index in that cabinet.
Directory::CabinetMap::const_iterator find_cabinet(const Directory::CabinetMap& cabinets,
                                                   const std::string& excluded_cabinet,
                                                   std::size_t& index) {
  for (auto entry = cabinets.begin();; ++entry) {
    if (entry->first == excluded_cabinet) continue;
    if (index < entry->second.size()) return entry;
    index -= entry->second.size();
  }
}

// Draws in proportion to the number of nodes, so that every node is equally likely. `cabinets` is
// not empty. Returns `excluded_cabinet` only if no other has a node.
Directory::CabinetMap::const_iterator draw_cabinet(Context& context,
                                                   const Directory::CabinetMap& cabinets,
                                                   const std::string& excluded_cabinet) {
  const std::size_t node_count = count_nodes(cabinets, excluded_cabinet);
  if (node_count == 0) return cabinets.begin();
  std::size_t index = (context.generate_token() >> 1U) % node_count;
  return find_cabinet(cabinets, excluded_cabinet, index);
}

}  // namespace

const pb::NodeInfo* select_random_node(Context& context, const ViewerRequest& request,
                                       const std::string& cabinet) {
  const Directory& directory = context.get_directory();
  const auto entry = directory.get_cabinets().find(cabinet);
  if (entry == directory.get_cabinets().end()) return nullptr;
  const auto is_eligible = [&](const NodeId& node_id) {
    const pb::NodeInfo& node = *directory.find_node(node_id);
    return !node.suppressed() && node_id != context.get_node_id() && accepts_scheme(node, request);
  };
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const NodeId& node_id = draw_element(context, entry->second);
    if (is_eligible(node_id)) return directory.find_node(node_id);
  }
  const auto node_id = std::ranges::find_if(entry->second, is_eligible);
  return node_id != entry->second.end() ? directory.find_node(*node_id) : nullptr;
}

const pb::NodeInfo* select_remote_node(Context& context, const ViewerRequest& request,
                                       const std::string& excluded_cabinet,
                                       const std::string& second_excluded_cabinet) {
  const Directory::CabinetMap& cabinets = context.get_directory().get_cabinets();
  if (cabinets.empty()) return nullptr;
  auto entry = draw_cabinet(context, cabinets, excluded_cabinet);
  for (std::size_t count = 0; count < cabinets.size(); ++count) {
    if (entry->first != excluded_cabinet && entry->first != second_excluded_cabinet) {
      if (const pb::NodeInfo* node = select_random_node(context, request, entry->first))
        return node;
    }
    if (++entry == cabinets.end()) entry = cabinets.begin();
  }
  return nullptr;
}

const pb::NodeInfo* select_partner_node(Context& context, const ViewerRequest& request,
                                        const std::string& avoided_cabinet) {
  const Directory& directory = context.get_directory();
  const std::string& own_cabinet = context.get_settings().self.cabinet();
  const std::size_t node_count = count_nodes(directory.get_cabinets(), own_cabinet);
  const std::size_t partner_count = std::min(kPartnerCount, node_count);
  const std::uint64_t seed = compute_hash(context.get_node_id(), 0) >> 1U;
  const std::uint64_t first_draw = context.generate_token() >> 1U;
  for (std::size_t draw = 0; draw < partner_count; ++draw) {
    const std::size_t partner = (first_draw + draw) % partner_count;
    const Duration phase =
        kPartnerLifetime * static_cast<int>(partner) / static_cast<int>(kPartnerCount);
    const auto period =
        static_cast<std::uint64_t>((context.get_time() - kDistantPast + phase) / kPartnerLifetime);
    // Each partner walks through its own range of the nodes.
    const std::size_t begin = partner * node_count / partner_count;
    const std::size_t end = (partner + 1) * node_count / partner_count;
    std::size_t index = begin + (seed + period) % (end - begin);
    const auto& [cabinet, node_ids] = *find_cabinet(directory.get_cabinets(), own_cabinet, index);
    const pb::NodeInfo* node =
        directory.find_node(*std::next(node_ids.begin(), static_cast<std::ptrdiff_t>(index)));
    if (cabinet != avoided_cabinet && !node->suppressed() && accepts_scheme(*node, request))
      return node;
  }
  return select_remote_node_avoiding(context, request, own_cabinet, avoided_cabinet);
}

const pb::NodeInfo* select_remote_node_avoiding(Context& context, const ViewerRequest& request,
                                                const std::string& excluded_cabinet,
                                                const std::string& avoided_cabinet) {
  const pb::NodeInfo* node =
      select_remote_node(context, request, excluded_cabinet, avoided_cabinet);
  return node != nullptr ? node : select_remote_node(context, request, excluded_cabinet);
}

const pb::NodeInfo* select_any_remote_node(Context& context, const ViewerRequest& request,
                                           const std::string& excluded_cabinet) {
  const Directory& directory = context.get_directory();
  for (int draw = 0; draw < kDrawCount && !directory.get_cabinets().empty(); ++draw) {
    const auto entry = draw_cabinet(context, directory.get_cabinets(), excluded_cabinet);
    const pb::NodeInfo* node = directory.find_node(draw_element(context, entry->second));
    if (entry->first != excluded_cabinet && node->lifecycle() == pb::LIFECYCLE_ACTIVE &&
        accepts_scheme(*node, request)) {
      return node;
    }
  }
  return nullptr;
}

}  // namespace vmesh::delivery
