#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/admission_audit.h"
#include "sim/fault_injector.h"
#include "sim/player.h"
#include "sim/shared_resources.h"

namespace vmesh::sim {

[[nodiscard]] Scenario draw_shared_bottleneck_scenario(Random& random, Topology topology);

// Makes each cabinet one host, whose nodes share a packet queue, CPU time or both. An audience
// defines the hosts' capacity; then three times as many viewers come, and a cabinet is lost.
class SharedBottleneck {
 public:
  SharedBottleneck(Cluster& cluster, Workload& workload, FaultInjector& faults)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        workload_(workload),
        faults_(faults) {}

  // Call before the channels are created.
  void observe_leases();
  // Throws one error for all violated checks.
  void run_overload();

 private:
  struct Host {
    explicit Host(Environment& environment) : cpu(environment) {}

    PacketQueue packets;
    CpuPool cpu;
  };
  struct Sample {
    double packets_per_second = 0;  // Between peers.
    std::size_t playing_count = 0;
  };

  void add_players(std::size_t count, Duration ramp_duration);
  // Sets the limits from the demand of the next sample, and returns that.
  Sample limit_hosts();
  // Runs for one interval, and traces it.
  Sample take_sample();
  [[nodiscard]] std::size_t count_playing() const;
  [[nodiscard]] std::string find_missing_service() const;

  Cluster& cluster_;
  Environment& environment_;
  Workload& workload_;
  FaultInjector& faults_;
  std::deque<Host> hosts_;
  std::deque<Player> players_;
  double played_s_ = 0;  // Of all players, in the overload.
  double stalled_s_ = 0;
  AdmissionAudit admission_audit_;
  std::map<ChannelId, int> ranks_;
  std::map<LogId, const Process*> holders_;
  std::set<LogId> lost_logs_;  // Their holder has lost power, and has no successor yet.
  std::map<std::string, std::size_t> move_counts_;  // By cause, except off a lost process.
};

}  // namespace vmesh::sim
