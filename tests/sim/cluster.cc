#include "sim/cluster.h"

#include <algorithm>

#include "core/channel.h"
#include "core/protocol_level.h"

namespace vmesh::sim {
namespace {

constexpr std::uint32_t kControllerHostNumber = 251;
constexpr double kCoreCount = 4;
constexpr std::uint64_t kUplinkBps = 10'000'000'000;

pb::NodeInfo create_info(std::size_t cabinet_index, std::string_view name, std::size_t number) {
  pb::NodeInfo info;
  info.set_cabinet(fmt::format("c{}", cabinet_index + 1));
  info.set_id(fmt::format("{}-{}", info.cabinet(), name));
  info.set_host(fmt::format("127.77.{}.{}", cabinet_index + 1, number));
  info.set_peer_port(7100);
  info.set_admin_port(9090);
  info.set_max_protocol_level(kMaxProtocolLevel);
  return info;
}

}  // namespace

pb::NodeInfo create_controller_info(std::size_t cabinet_index) {
  return create_info(cabinet_index, "controller", kControllerHostNumber);
}

pb::NodeInfo create_node_info(std::size_t cabinet_index, std::uint32_t slot) {
  pb::NodeInfo info = create_info(cabinet_index, fmt::format("n{}", slot + 1), slot + 1);
  info.set_slot(slot);
  info.set_http_port(8080);
  info.set_ingest_port(7000);
  info.set_cores(kCoreCount);
  info.set_uplink_bps(kUplinkBps);
  info.set_default_retention_ms(kDefaultRetention / 1ms);
  return info;
}

Cluster::Cluster(Environment& environment, const Scenario& scenario, NodeObserver& observer)
    : network_(environment, scenario),
      context_{environment, scenario, network_},
      cabinets_(scenario.topology.cabinet_count) {
  Settings node_settings = scenario.node_settings;
  for (std::size_t index = 0; index < cabinets_.size(); ++index) {
    control::ControllerSettings settings = scenario.controller_settings;
    settings.self = create_controller_info(index);
    node_settings.controllers.push_back(settings.self);
    auto controller = std::make_unique<ControllerHost>(context_, settings, store_);
    cabinets_[index].controller = controller.get();
    processes_.push_back(std::move(controller));
  }
  for (std::size_t index = 0; index < cabinets_.size(); ++index) {
    for (std::uint32_t slot = 0; slot < scenario.topology.nodes_per_cabinet; ++slot) {
      node_settings.self = create_node_info(index, slot);
      node_settings.self.set_cores(scenario.node_cores);
      if (scenario.region_count > 0) {
        node_settings.self.set_region(fmt::format("r{}", index % scenario.region_count));
      }
      if (scenario.zone_count != 0) {
        node_settings.self.set_zone(fmt::format("z{}", index % scenario.zone_count + 1));
      }
      // One node's setting must have no effect, also on its own replicas.
      node_settings.self.set_default_retention_ms((nodes_.empty() ? 1s : scenario.retention) / 1ms);
      auto node = std::make_unique<NodeHost>(context_, node_settings, observer);
      cabinets_[index].nodes.push_back(node.get());
      nodes_.push_back(node.get());
      processes_.push_back(std::move(node));
    }
  }
}

NodeHost& Cluster::get_node(const NodeId& node_id) const {
  return dynamic_cast<NodeHost&>(*context_.processes.at(node_id));
}

NodeHost* Cluster::find_node_of_url(std::string_view url) const {
  const auto node = std::ranges::find_if(nodes_, [&](const NodeHost* candidate) {
    return url.starts_with("http://" + candidate->get_info().host() + ":");
  });
  return node == nodes_.end() ? nullptr : *node;
}

std::size_t Cluster::get_cabinet_index(const NodeHost& node) const {
  return (node.get_address() - cabinets_.size()) / get_scenario().topology.nodes_per_cabinet;
}

NodeHost& Cluster::select_fallback_node(const NodeHost& node) const {
  const Cabinet& cabinet = cabinets_[(get_cabinet_index(node) + 1) % cabinets_.size()];
  return *get_environment().get_random().draw_element(cabinet.nodes);
}

NodeHost& Cluster::select_random_node() const {
  return *get_environment().get_random().draw_element(nodes_);
}

bool Cluster::is_complete_replica(const NodeHost& node, const pb::ChannelConfig& config) {
  const pb::NodeReport report = node.create_report();
  return std::ranges::any_of(report.replicas(), [&](const pb::ReplicaReport& replica) {
    return replica.channel_id() == config.id() && replica.active() && replica.backfilled();
  });
}

}  // namespace vmesh::sim
