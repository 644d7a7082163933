#pragma once

#include "sim/fault_injector.h"

namespace vmesh::sim {

// Fails a second replica of a channel while the cabinet of the first is lost for good.
class SecondFailure {
 public:
  SecondFailure(Cluster& cluster, Auditor& auditor, History& history, Workload& workload,
                FaultInjector& faults);

  // Returns false if the channel needs an operator, which only a rolled-back disk may cause.
  [[nodiscard]] bool run();

 private:
  void draw_replicas();
  void restart_process();
  void cut_power();
  void run_recover_command();
  void roll_back_disk();
  // Leaves `lagging` with the last chunk of a segment whose primary is then deposed.
  void isolate_with_primary(NodeHost& lagging, Duration duration);
  // The cabinet of a survivor fails at about the time at which the lost one returns.
  void lose_survivor();
  void lose_cabinet();
  // Returns false after `timeout`.
  [[nodiscard]] bool wait_for_live_edge(Duration timeout);
  [[nodiscard]] const pb::ChannelConfig& get_config() const;

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  Auditor& auditor_;
  History& history_;
  Workload& workload_;
  FaultInjector& faults_;
  std::string channel_;
  NodeHost* lost_ = nullptr;
  NodeHost* restarted_ = nullptr;
  NodeHost* other_ = nullptr;
};

}  // namespace vmesh::sim
