#pragma once

#include "event_loop.h"
#include "history.h"
#include "plan.h"

namespace vmesh::bench {

// What every client of one process shares. All referents outlive the clients.
struct Context {
  const Plan& plan;
  EventLoop& loop;
  History& history;

  // Returns a random node that health checks have not withdrawn, outside the zone of the node at
  // `avoided_host` if there is one.
  [[nodiscard]] const NodePlan& select_random_node(std::string_view avoided_host = {}) const {
    const auto avoided = avoided_host.empty()
                             ? plan.nodes.end()
                             : std::ranges::find(plan.nodes, avoided_host, &NodePlan::host);
    constexpr int kMaxDrawCount = 64;
    for (int draw_count = 1;; ++draw_count) {
      const NodePlan& node = select_any_node();
      if (draw_count == kMaxDrawCount) return node;
      if (loop.get_host_health().is_withdrawn(node.host, loop.get_time())) continue;
      if (avoided == plan.nodes.end() || node.zone != avoided->zone) return node;
    }
  }

  // Includes withdrawn nodes. A request to the result doubles as their health check.
  [[nodiscard]] const NodePlan& select_any_node() const {
    const bool is_local =
        !plan.local_nodes.empty() && loop.draw_uniform(0, 1) < plan.local_join_fraction;
    const std::vector<NodePlan>& nodes = is_local ? plan.local_nodes : plan.nodes;
    return nodes[loop.draw_index(nodes.size())];
  }
};

[[nodiscard]] inline Url create_channel_url(const NodePlan& node, const ChannelPlan& channel,
                                            const std::string& path, const std::string& query) {
  return {{node.host, node.http_port}, "/live/" + channel.name + "/" + path, query};
}

}  // namespace vmesh::bench
