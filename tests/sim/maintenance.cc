#include "sim/maintenance.h"

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

namespace vmesh::sim {
namespace {

constexpr Duration kMaxAddedDelay = 250ms;
constexpr Duration kStopTimeout = 5100ms;
constexpr Duration kCheckInterval = 100ms;

}  // namespace

Scenario draw_maintenance_scenario(Random& random, Topology topology) {
  if (topology.cabinet_count == 0) topology.cabinet_count = 4 + random.draw_index(2);
  if (topology.channel_count == 0) topology.channel_count = 1 + random.draw_index(4);
  Scenario scenario = draw_scenario(random, topology);
  while (scenario.profile != Profile::kSingleFault) scenario = draw_scenario(random, topology);
  scenario.profile = Profile::kMaintenance;
  scenario.controller_settings.rebalance_delay = random.draw_element({5s, 600s});
  return scenario;
}

void Maintenance::run_without_faults() {
  environment_.run_for(4s);
  delay_limit_ = get_max_segment_delay() + kMaxAddedDelay;
  environment_.schedule_periodically(kCheckInterval, [this] {
    require(!delay_limit_ || get_max_segment_delay() < *delay_limit_, "maintenance",
            "a segment has a delay of {:.3f} s, expected less than {:.3f} s",
            to_seconds(get_max_segment_delay()), to_seconds(delay_limit_.value_or(0s)));
  });
  cluster_.get_context().observe_event = [](Process& process, const Event& event) {
    require(event.name != "drain_timed_out" && event.detail != "lease_expired" &&
                event.detail != "no_progress",
            "maintenance", "node={} logged {} {}", process.get_id(), event.name, event.detail);
  };
  for (NodeHost* node : cluster_.get_nodes()) restart_node(*node);

  NodeHost* node = random_.draw_element(cluster_.get_nodes());
  set_lifecycle({node}, "drained");
  wait_until("the drain of " + node->get_id(), 10s,
             [&] { return node->create_report().drained(); });
  require(!node->passes_readiness_probe(), "maintenance", "a drained node is ready");
  set_lifecycle({node}, "active");

  remove_cabinet(random_.draw_element(cluster_.get_cabinets()));
  environment_.run_for(30s);
  delay_limit_.reset();
  cluster_.get_context().observe_event = nullptr;
}

void Maintenance::lose_cabinet_during_move(FaultInjector& faults) {
  const pb::ChannelConfig config = faults.draw_channel();
  NodeHost& old_member = cluster_.get_node(config.membership().replicas(0));
  const Target target =
      faults.create_cabinet_target(cluster_.get_node(config.membership().replicas(1)));
  Target control_plane{.name = "every controller"};
  for (const Cabinet& cabinet : cluster_.get_cabinets()) {
    control_plane.processes.push_back(cabinet.controller);
  }
  const Duration duration = 6s;
  const Duration delay = random_.draw_duration(0s, 4 * cluster_.get_scenario().network_delay);
  bool has_started = false;
  cluster_.get_context().observe_event = [&](Process& process, const Event& event) {
    if (event.log_id.channel_id != config.id()) return;
    require(event.name != "lease_lost" || event.detail != "expired", "P17",
            "node={} lost the lease of log_number={}", process.get_id(), event.log_id.number);
    if (event.name != "replica_replacement_started" || std::exchange(has_started, true)) return;
    environment_.schedule(delay, [&] {
      faults.cut_power(target, duration);
      faults.cut_power(control_plane, duration);
    });
  };
  set_lifecycle({&old_member}, "removing");
  wait_until("the wait for a replica move", 30s, [&] { return has_started; });
  environment_.run_for(delay + duration);
  cluster_.get_context().observe_event = nullptr;
  environment_.run_for(10s);
  set_lifecycle({&old_member}, "active");
}

void Maintenance::run_with_faults(FaultInjector& faults) {
  const MonotonicTime end_time = environment_.get_time() + random_.draw_duration(8s, 30s);
  while (environment_.get_time() < end_time) {
    const Target target = faults.draw_target();
    if (random_.draw_bool(0.3)) {
      for (NodeHost* node : target.nodes) node->request_stop();
      environment_.run_for(random_.draw_duration(0s, 3s));
      faults.crash_or_cut_power(target, random_.draw_duration(0s, 1s));
    } else {
      send_lifecycle(target.nodes, random_.draw_element({"active", "drained", "removing"}),
                     [](const AdminResponse&) {});
    }
    environment_.run_for(random_.draw_duration(0s, 2s));
    faults.inject_any_fault();
  }
  faults.heal_all();
  environment_.run_for(20s);  // Earlier requests have ended by then.
  set_lifecycle(cluster_.get_nodes(), "active");
}

void Maintenance::wait_until(const std::string& description, Duration timeout,
                             const std::function<bool()>& condition) {
  require(environment_.run_until(condition, timeout), "maintenance", "no end of {} after {} s",
          description, to_seconds(timeout));
}

void Maintenance::restart_node(NodeHost& node) {
  environment_.trace(TraceLevel::kEvents, "OPERATOR", "restart of {}", node.get_id());
  node.request_stop();
  wait_until("the stop of " + node.get_id(), kStopTimeout, [&] { return node.can_exit(); });
  node.stop();
  environment_.run_for(random_.draw_duration(0s, 1s));
  node.start();
  wait_until("the start of " + node.get_id(), 5s, [&] { return node.passes_readiness_probe(); });
}

void Maintenance::send_lifecycle(const std::vector<NodeHost*>& nodes, const std::string& lifecycle,
                                 const ControllerHost::ResponseCallback& callback) {
  nlohmann::json body = {{"lifecycle", lifecycle}};
  for (const NodeHost* node : nodes) body["nodes"].push_back(node->get_id());
  environment_.trace(TraceLevel::kEvents, "OPERATOR", "{}", body.dump());
  random_.draw_element(cluster_.get_cabinets())
      .controller->send_request(
          {.kind = control::ControlRequest::Kind::kSetLifecycle, .body = body.dump()}, callback);
}

void Maintenance::set_lifecycle(const std::vector<NodeHost*>& nodes, const std::string& lifecycle) {
  const auto status = std::make_shared<int>(0);
  for (int attempt = 0; *status != 200; ++attempt) {
    require(attempt < 10, "maintenance", "lifecycle={} got status={}", lifecycle, *status);
    send_lifecycle(nodes, lifecycle,
                   [status](const AdminResponse& response) { *status = response.status; });
    std::ignore = environment_.run_until([&] { return *status == 200; }, 3s);
  }
}

void Maintenance::remove_cabinet(const Cabinet& cabinet) {
  set_lifecycle(cabinet.nodes, "removing");
  environment_.run_for(4s);
  wait_until("a removal", 60s, [&] {
    return std::ranges::all_of(cabinet.nodes, [](const NodeHost* node) {
      return node->create_report().drained() && node->create_report().replicas().empty();
    });
  });
  environment_.run_for(2500ms);
  for (NodeHost* node : cabinet.nodes) {
    require(node->get_disk().get_image().segments.empty(), "maintenance",
            "node={} keeps segments after its removal", node->get_id());
    node->stop();
    node->get_disk().get_image() = {};
  }
  environment_.run_for(random_.draw_duration(0s, 6s));
  for (NodeHost* node : cabinet.nodes) node->start();
  set_lifecycle(cabinet.nodes, "active");
}

Duration Maintenance::get_max_segment_delay() const {
  Duration delay{};
  for (const ChannelClients& channel : workload_.get_channels()) {
    for (const Probe& probe : channel.probes) delay = std::max(delay, probe.get_segment_delay());
  }
  return delay;
}

}  // namespace vmesh::sim
