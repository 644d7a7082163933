#include "sim/cpu_quota.h"

#include <algorithm>
#include <vector>

namespace vmesh::sim {
namespace {

constexpr Duration kMeasurementDuration = 2s;  // One segment.
constexpr double kRecoveryDemandRatio = 1.25;
// Covers the roles and broadcasters that a node takes over, but not the burst of a takeover.
constexpr double kFaultDemandRatio = 2;
constexpr Duration kCabinetLossDuration = 10s;

}  // namespace

CpuQuota::CpuQuota(Cluster& cluster)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      random_(environment_.get_plan_random()),
      period_(random_.draw_element({20ms, 100ms})) {
  std::map<const NodeHost*, std::uint64_t> initial_counts;
  for (const NodeHost* node : cluster_.get_nodes())
    initial_counts[node] = node->get_operation_count();
  environment_.run_for(kMeasurementDuration);
  for (const auto& [node, initial_count] : initial_counts) {
    const auto count = static_cast<double>(node->get_operation_count() - initial_count);
    peak_demand_ = std::max(peak_demand_, count / to_seconds(kMeasurementDuration));
  }
}

void CpuQuota::set_quotas(double demand_ratio) {
  environment_.trace(TraceLevel::kEvents, "FAULT",
                     "CPU quota of {:.2f} x {:.0f} operations/s, period={} s", demand_ratio,
                     peak_demand_, to_seconds(period_));
  for (NodeHost* node : cluster_.get_nodes())
    node->set_cpu_quota(demand_ratio * peak_demand_, period_);
}

void CpuQuota::forbid_lease_losses(const Process* exempt_process) {
  cluster_.get_context().observe_event = [exempt_process](Process& process, const Event& event) {
    require(event.name != "lease_lost" || &process == exempt_process, "P17",
            "node={} lost the lease of channel={}, log_number={}: {}", process.get_id(),
            event.channel, event.log_id.number, event.detail);
  };
}

void CpuQuota::run_overload() {
  cluster_.get_context().observe_event = [](Process& process, const Event& event) {
    require(event.name != "node_down" && event.detail != "expired" &&
                event.detail != "lease_expired" && event.detail != "no_progress" &&
                event.detail != "degraded_link",
            "P18", "node={} logged {} {} for channel={}, log_number={}", process.get_id(),
            event.name, event.detail, event.channel, event.log_id.number);
  };
  set_quotas(random_.draw_real(0.4, 0.9));
  environment_.run_for(random_.draw_duration(4s, 12s));
  set_quotas(kRecoveryDemandRatio);
}

void CpuQuota::run_rolling_restart(Maintenance& maintenance) {
  set_quotas(kFaultDemandRatio);
  for (NodeHost* node : cluster_.get_nodes()) {
    forbid_lease_losses(node);
    maintenance.restart_node(*node);
  }
}

void CpuQuota::run_cabinet_loss(FaultInjector& faults) {
  set_quotas(kFaultDemandRatio);
  forbid_lease_losses();
  faults.cut_power(faults.create_cabinet_target(*random_.draw_element(cluster_.get_nodes())),
                   kCabinetLossDuration);
  environment_.run_for(2 * kCabinetLossDuration);
  cluster_.get_context().observe_event = nullptr;
}

}  // namespace vmesh::sim
