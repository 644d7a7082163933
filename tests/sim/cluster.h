#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sim/controller_host.h"
#include "sim/node_host.h"

namespace vmesh::sim {

[[nodiscard]] pb::NodeInfo create_controller_info(std::size_t cabinet_index);
[[nodiscard]] pb::NodeInfo create_node_info(std::size_t cabinet_index, std::uint32_t slot);

struct Cabinet {
  std::vector<NodeHost*> nodes;
  ControllerHost* controller = nullptr;
};

// The nodes, the controllers, the store and the network between them. All processes start stopped.
class Cluster {
 public:
  Cluster(Environment& environment, const Scenario& scenario, NodeObserver& observer);

  [[nodiscard]] Environment& get_environment() const { return context_.environment; }
  [[nodiscard]] const Scenario& get_scenario() const { return context_.scenario; }
  [[nodiscard]] const ProcessContext& get_context() const { return context_; }
  [[nodiscard]] ProcessContext& get_context() { return context_; }
  [[nodiscard]] ConfigurationStore& get_store() { return store_; }
  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] const std::vector<Cabinet>& get_cabinets() const { return cabinets_; }
  [[nodiscard]] const std::vector<NodeHost*>& get_nodes() const { return nodes_; }
  [[nodiscard]] const std::map<std::string, pb::ChannelConfig>& get_channels() const {
    return store_.get_channels();
  }

  [[nodiscard]] NodeHost& get_node(const NodeId& node_id) const;
  // Returns null unless `url` starts with the address of a node.
  [[nodiscard]] NodeHost* find_node_of_url(std::string_view url) const;
  [[nodiscard]] std::size_t get_cabinet_index(const NodeHost& node) const;
  // Returns a random node of the cabinet after that of `node`, as a client does after a failure.
  [[nodiscard]] NodeHost& select_fallback_node(const NodeHost& node) const;
  [[nodiscard]] NodeHost& select_random_node() const;

  // True if `node` reports an active replica of `config` that holds every retained segment.
  [[nodiscard]] static bool is_complete_replica(const NodeHost& node,
                                                const pb::ChannelConfig& config);

 private:
  Network network_;
  ProcessContext context_;
  ConfigurationStore store_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<Cabinet> cabinets_;
  std::vector<NodeHost*> nodes_;
};

}  // namespace vmesh::sim
