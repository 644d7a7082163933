#pragma once

#include <map>

#include "sim/maintenance.h"

namespace vmesh::sim {

// Limits the CPU time of every node, relative to what it needs without a fault.
class CpuQuota {
 public:
  // Runs the cluster for a few seconds, to measure that demand.
  explicit CpuQuota(Cluster& cluster);

  // Gives the nodes less than their demand for several seconds, and from then on a little more.
  // No replica or holder may mistake the delay for a failure or a degraded link.
  void run_overload();
  // In both, only the affected nodes may lose a lease.
  void run_rolling_restart(Maintenance& maintenance);
  void run_cabinet_loss(FaultInjector& faults);

 private:
  void set_quotas(double demand_ratio);
  void forbid_lease_losses(const Process* exempt_process = nullptr);

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  Duration period_;
  double peak_demand_ = 0;  // Operations per second of the busiest node.
};

}  // namespace vmesh::sim
