#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "sim/cluster.h"

namespace vmesh::sim::fleet {

// One way. Shards run independently for this long, so it must not exceed any delay between them.
inline constexpr Duration kUplinkDelay = 5ms;

// Bitrates and uplinks are this many times lower than in production.
inline constexpr std::uint64_t kBitrateDivisor = 750;
inline constexpr std::uint64_t kSourceBps = 6'000'000 / kBitrateDivisor;
inline constexpr std::uint32_t kFps = 2;

class Fleet;

// A cabinet's nodes with their clients, one controller, or the store. One thread at a time runs a
// shard, and its tasks touch no other shard.
class Shard : public Network, public NodeObserver {
 public:
  Shard(Fleet& fleet, const Scenario& scenario, std::unique_ptr<Environment> environment);

  // Delays are constant, so every lane keeps its order.
  [[nodiscard]] bool carries_links() const override { return false; }
  void send_packet(Address source, Address destination, Task deliver) override;
  void observe_effect(NodeHost& /*node*/, const Effect& /*effect*/) override {}
  void observe_durable_entry(NodeHost& /*node*/, const std::string& /*entry*/) override {}

  // Runs `task` in `destination`, after the delay between the two shards.
  void post_task(const Shard& destination, Task task);

  [[nodiscard]] Environment& get_environment() const { return *environment_; }
  [[nodiscard]] ProcessContext& get_context() { return context_; }
  [[nodiscard]] const std::vector<NodeHost*>& get_nodes() const { return nodes_; }
  [[nodiscard]] std::size_t get_index() const { return index_; }
  [[nodiscard]] bool is_lost() const { return is_lost_; }

 private:
  friend class Fleet;
  using Outbox = std::vector<std::pair<MonotonicTime, Task>>;

  Fleet& fleet_;
  std::size_t index_;
  std::unique_ptr<Environment> environment_;
  ProcessContext context_;
  std::vector<NodeHost*> nodes_;
  bool is_lost_ = false;
  // By the parity of the window and the destination's index.
  std::array<std::vector<Outbox>, 2> outboxes_;
};

// The production nodes and controllers of a large cluster, run by several threads. The result does
// not depend on the number of threads. Call its functions only while run_for is not running, except
// for the const ones.
class Fleet {
 public:
  // Starts every process within the first second. Cabinet N has the shard index N. If it
  // `uses_stand_ins`, each node is a StandIn, and no shard has a NodeHost.
  Fleet(const Scenario& scenario, std::uint64_t uplink_bps, std::uint64_t seed,
        unsigned thread_count, bool uses_stand_ins);

  // Rethrows the exception of a task. `duration` is rounded up to a multiple of kUplinkDelay.
  void run_for(Duration duration);
  // The cabinet and its controller lose power, and its clients are cut off.
  void lose_cabinet(std::size_t cabinet_index);
  // Its processes start again within a second.
  void restore_cabinet(std::size_t cabinet_index);
  // The scheduled send time of a channel's frame 0. The default is never.
  void set_start_time(std::size_t channel_index, MonotonicTime time) {
    start_times_[channel_index] = time;
  }
  [[nodiscard]] MonotonicTime get_start_time(std::size_t channel_index) const {
    return start_times_[channel_index];
  }

  [[nodiscard]] MonotonicTime get_time() const {
    return MonotonicTime(window_index_ * kUplinkDelay);
  }
  [[nodiscard]] std::size_t get_cabinet_count() const { return cabinet_count_; }
  [[nodiscard]] const std::vector<std::unique_ptr<Shard>>& get_shards() const { return shards_; }
  [[nodiscard]] Shard& get_shard(Address address) const;
  [[nodiscard]] Shard& get_shard(const NodeId& process_id) const {
    return *shards_by_id_.at(process_id);
  }
  [[nodiscard]] bool is_lost(const NodeId& process_id) const {
    return lost_count_ != 0 && get_shard(process_id).is_lost();
  }
  [[nodiscard]] std::size_t count_running_cabinets() const { return cabinet_count_ - lost_count_; }
  // By address: the nodes, then the controllers.
  [[nodiscard]] const std::vector<std::unique_ptr<Process>>& get_processes() const {
    return processes_;
  }
  [[nodiscard]] const std::vector<ControllerHost*>& get_controllers() const { return controllers_; }
  [[nodiscard]] NodeHost& get_node_by_host(const std::string& host) const {
    return *nodes_by_host_.at(host);
  }
  [[nodiscard]] const ConfigurationStore& get_store() const { return store_; }

 private:
  friend class Shard;

  Shard& add_shard(const Scenario& scenario, std::uint64_t seed);
  void add_process(Shard& shard, std::unique_ptr<Process> process);
  void set_cabinet_lost(std::size_t cabinet_index, bool is_lost);
  void run_window(Shard& shard);

  std::size_t cabinet_count_;
  std::size_t lost_count_ = 0;
  unsigned thread_count_;
  std::vector<MonotonicTime> start_times_;
  std::int64_t window_index_ = 0;
  ConfigurationStore store_;
  std::vector<std::unique_ptr<Shard>> shards_;  // The cabinets, the controllers, the store.
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<Shard*> process_shards_;
  std::unordered_map<NodeId, Shard*> shards_by_id_;
  std::vector<ControllerHost*> controllers_;
  std::map<std::string, NodeHost*> nodes_by_host_;
};

}  // namespace vmesh::sim::fleet
