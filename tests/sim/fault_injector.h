#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/auditor.h"
#include "sim/workload.h"

namespace vmesh::sim {

// A node, or a cabinet with its controller.
struct Target {
  std::string name;
  std::vector<NodeHost*> nodes;
  std::vector<Process*> processes;
};

// Starts faults, and ends each after its duration. Faults may overlap.
class FaultInjector {
 public:
  static constexpr Duration kPermanent = std::chrono::hours(24);

  FaultInjector(Cluster& cluster, Auditor& auditor, Workload& workload);

  // Prefers nodes that have a role in a channel.
  [[nodiscard]] Target draw_target();
  [[nodiscard]] Target create_node_target(NodeHost& node) const;
  // With zones, the target is the node's whole zone.
  [[nodiscard]] Target create_cabinet_target(const NodeHost& node) const;
  [[nodiscard]] const pb::ChannelConfig& draw_channel();

  void cut_power(const Target& target, Duration duration);
  // Unlike a power loss, this leaves the evidence of a current disk in the hosts' memory.
  void crash(const Target& target, Duration duration);
  void crash_or_cut_power(const Target& target, Duration duration);
  void isolate(const Target& target, Duration duration);
  void flap_link(const Target& target, Duration duration, Duration max_outage);
  // Drops 5% to 60% of the peer packets of `target`, or limits the rate of its streams, in
  // one direction or both.
  void degrade_link(const Target& target, Duration duration, bool spares_store = false);
  // Delays each peer packet to and from `node` by `queue_delay`.
  void slow_down_host(NodeHost& node, Duration queue_delay, Duration duration);
  void erase_disk(NodeHost& node, Duration downtime);
  void replace_image(NodeHost& node, DiskImage image, Duration downtime);
  // Calls `inject` after `delay`, unless heal_all precedes that.
  void schedule_fault(Duration delay, Task inject);
  // Starts a random fault that affects only `target`.
  void inject_local_fault(const Target& target, Duration duration);
  // Starts a random fault of any kind. Synced data is lost on one node at a time at most.
  void inject_any_fault();
  void stop_controller(Duration duration);
  void disturb_watches();
  // After `delay`, stops the store and restarts it with its present content, or empty. The
  // controllers may restart with it.
  void schedule_store_restore(Duration delay);
  // Until heal_all, follows each protocol transition with a fault, with the given probability.
  void react_to_events(double probability);

  // Ends every fault, also the permanent ones.
  void heal_all();

 private:
  void add_fault(const std::string& description, Duration duration, Task undo);
  void end_fault(std::uint64_t fault_id);
  void add_partition(const std::string& description, Partition partition, Duration duration);
  void raise_counter(const std::string& description, int& counter, Duration duration);
  void stop_processes(const std::string& description, const Target& target, Duration duration);
  void pause(const Target& target, Duration duration);
  void pause_thread(NodeHost& node, Thread thread, Duration duration);
  void inject_node_fault(NodeHost& node, Duration duration);
  void inject_network_fault(const Target& target, Duration duration);
  void cut_from_controllers(const NodeHost& node, Duration duration);
  void drop_message_kind(Duration duration);
  void cut_all_power(Duration duration);
  void shift_quorum(Duration duration);
  void inject_publisher_fault(Duration duration);
  void lose_synced_data(NodeHost& node, Duration downtime);
  void corrupt_segment(NodeHost& node);
  [[nodiscard]] bool is_data_loss_repaired();
  [[nodiscard]] Duration draw_fault_duration();

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  Auditor& auditor_;
  Workload& workload_;
  std::map<std::uint64_t, std::pair<std::string, Task>> active_faults_;
  std::uint64_t fault_count_ = 0;
  std::uint64_t heal_count_ = 0;
  bool reacts_to_events_ = false;
  NodeHost* damaged_node_ = nullptr;
  std::set<SegmentKey> corrupted_keys_;
};

}  // namespace vmesh::sim
