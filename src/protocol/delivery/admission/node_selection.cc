#include "delivery/admission/node_selection.h"

#include <iterator>

namespace vmesh::delivery {
namespace {

constexpr int kDrawCount = 8;

template <typename Container>
const auto& draw_element(Context& context, const Container& container) {
  const std::uint64_t index = (context.generate_token() >> 1U) % container.size();
  return *std::next(container.begin(), static_cast<std::ptrdiff_t>(index));
}

// Draws in proportion to the number of nodes, so that every node is equally likely. `cabinets` is
// not empty. Returns `excluded_cabinet` only if no other has a node.
Directory::CabinetMap::const_iterator draw_cabinet(Context& context,
                                                   const Directory::CabinetMap& cabinets,
                                                   const std::string& excluded_cabinet) {
  const auto get_weight = [&](const auto& entry) -> std::size_t {
    return entry.first == excluded_cabinet ? 0 : entry.second.size();
  };
  std::size_t node_count = 0;
  for (const auto& entry : cabinets) node_count += get_weight(entry);
  auto entry = cabinets.begin();
  if (node_count == 0) return entry;
  for (std::size_t index = (context.generate_token() >> 1U) % node_count;
       index >= get_weight(*entry); ++entry) {
    index -= get_weight(*entry);
  }
  return entry;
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
