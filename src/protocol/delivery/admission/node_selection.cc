#include "delivery/admission/node_selection.h"

#include <iterator>

namespace vmesh::delivery {
namespace {

// Returns the first result of `find_node` for an element, starting at a random one.
template <typename Container, typename Function>
const pb::NodeInfo* search_from_random_element(Context& context, const Container& container,
                                               const Function& find_node) {
  if (container.empty()) return nullptr;
  const std::uint64_t offset = (context.generate_token() >> 1U) % container.size();
  auto element = std::next(container.begin(), static_cast<std::ptrdiff_t>(offset));
  for (std::size_t count = 0; count < container.size(); ++count) {
    if (const pb::NodeInfo* node = find_node(*element)) return node;
    if (++element == container.end()) element = container.begin();
  }
  return nullptr;
}

}  // namespace

const pb::NodeInfo* select_remote_node(Context& context) {
  const Directory& directory = context.get_directory();
  const auto find_stable_node = [&](const NodeId& node_id) {
    const pb::NodeInfo* node = directory.find_node(node_id);
    return !node->suppressed() && node_id != context.get_node_id() ? node : nullptr;
  };
  return search_from_random_element(context, directory.get_cabinets(), [&](const auto& cabinet) {
    return cabinet.first == context.get_settings().self.cabinet()
               ? nullptr
               : search_from_random_element(context, cabinet.second, find_stable_node);
  });
}

}  // namespace vmesh::delivery
