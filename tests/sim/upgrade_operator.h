#pragma once

#include <set>
#include <vector>

#include "sim/fault_injector.h"

namespace vmesh::sim {

// Acts as an operator who upgrades, rolls back and finalizes in any order, and checks P34. Each
// method does nothing unless the scenario mixes levels.
class UpgradeOperator {
 public:
  UpgradeOperator(Cluster& cluster, FaultInjector& faults, std::uint64_t seed)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        faults_(faults),
        random_(seed) {}

  // Gives at least one process the earlier level. Call before any process starts.
  void install_first_programs();
  // Until FaultInjector::heal_all, restarts cabinets at another level, and tries to finalize.
  void start_operations();
  // Upgrades the remaining processes, and finalizes. Call after FaultInjector::heal_all.
  void finish_upgrade();
  // Checks that no store, disk or answer has anything of the later level while a process that has
  // never had it keeps the cluster at the earlier one.
  void check_rollback_is_possible() const;

 private:
  void schedule_operation();
  void run_random_operation();
  void install_program(const Target& target, std::uint32_t level);
  void request_finalization();
  void handle_exit(Process& process);
  [[nodiscard]] bool may_be_finalized() const;
  [[nodiscard]] bool is_store_finalized() const;
  [[nodiscard]] std::vector<Process*> list_earlier_processes() const;
  void wait_until(const char* description, const std::function<bool()>& condition);

  Cluster& cluster_;
  Environment& environment_;
  FaultInjector& faults_;
  Random random_;
  std::set<NodeId> never_upgraded_ids_;
  double rollback_probability_ = 0;
  bool has_requested_finalization_ = false;
  bool is_finalization_confirmed_ = false;
};

}  // namespace vmesh::sim
