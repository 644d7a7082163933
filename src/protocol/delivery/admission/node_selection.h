#pragma once

// Random choices among the other nodes that are not suppressed, and accept the scheme of
// `request`. Each function returns null if its draws find none.

#include <string>

#include "runtime/context.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

[[nodiscard]] inline bool accepts_scheme(const pb::NodeInfo& node, const ViewerRequest& request) {
  return !request.secure || node.https_port() != 0;
}

[[nodiscard]] const pb::NodeInfo* select_random_node(Context& context, const ViewerRequest& request,
                                                     const std::string& cabinet);
[[nodiscard]] const pb::NodeInfo* select_remote_node(
    Context& context, const ViewerRequest& request, const std::string& excluded_cabinet,
    const std::string& second_excluded_cabinet = {});
// Draws from `avoided_cabinet` only if no third cabinet has a node.
[[nodiscard]] const pb::NodeInfo* select_remote_node_avoiding(Context& context,
                                                              const ViewerRequest& request,
                                                              const std::string& excluded_cabinet,
                                                              const std::string& avoided_cabinet);
// Draws from 16 nodes of other cabinets, each of which is replaced every 4 s. So few nodes ask any
// one node, and most requests need no handshake. Prefers any other to one in `avoided_cabinet`.
[[nodiscard]] const pb::NodeInfo* select_partner_node(Context& context,
                                                      const ViewerRequest& request,
                                                      const std::string& avoided_cabinet);
// The last resort: also draws a suppressed node, unless an operator has drained it.
[[nodiscard]] const pb::NodeInfo* select_any_remote_node(Context& context,
                                                         const ViewerRequest& request,
                                                         const std::string& excluded_cabinet);

}  // namespace vmesh::delivery
