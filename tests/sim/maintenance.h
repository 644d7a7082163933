#pragma once

#include <string>
#include <vector>

#include "sim/fault_injector.h"

namespace vmesh::sim {

// Draws a scenario with Profile::kMaintenance, in which one cabinet can be removed.
[[nodiscard]] Scenario draw_maintenance_scenario(Random& random, Topology topology);

// Acts as an operator: restarts, drains, removes and reactivates nodes.
class Maintenance {
 public:
  Maintenance(Cluster& cluster, Workload& workload)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        random_(environment_.get_plan_random()),
        workload_(workload) {}

  // Restarts every node in turn, drains one, then removes a cabinet and returns it. No lease may
  // expire, and no segment may be delayed by 250 ms.
  void run_without_faults();
  // Removes a replica's node. As its first move starts, the cabinet of another replica and every
  // controller lose power. No lease of that channel outside the cabinet may expire.
  void lose_cabinet_during_move(FaultInjector& faults);
  // Mixes random operations with random faults, then heals and reactivates everything.
  void run_with_faults(FaultInjector& faults);
  // Stops `node` as SIGTERM does, starts it again, and waits until it is ready.
  void restart_node(NodeHost& node);

 private:
  void wait_until(const std::string& description, Duration timeout,
                  const std::function<bool()>& condition);
  void send_lifecycle(const std::vector<NodeHost*>& nodes, const std::string& lifecycle,
                      const ControllerHost::ResponseCallback& callback);
  // Repeats the request until a controller accepts it.
  void set_lifecycle(const std::vector<NodeHost*>& nodes, const std::string& lifecycle);
  void remove_cabinet(const Cabinet& cabinet);
  [[nodiscard]] Duration get_max_segment_delay() const;

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  Workload& workload_;
  std::optional<Duration> delay_limit_;
};

}  // namespace vmesh::sim
