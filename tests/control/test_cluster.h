#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "control/agent.h"
#include "control/controller_core.h"
#include "support/memory_store.h"

namespace vmesh::control {

// Real agents and controllers on a MemoryStore, in virtual time. A node's replicas and primaries
// are stand-ins that report what its directory assigns to it. Cabinet N is "cN", from 1.
class TestCluster {
 public:
  struct Node {
    Settings settings;
    std::unique_ptr<Context> context;
    std::unique_ptr<Agent> agent;
    std::string snapshot;
    int save_count = 0;
    std::size_t saved_byte_count = 0;
    int upload_count = 0;            // Of pages.
    std::set<NodeId> contacted_ids;  // The destinations of its messages.
    bool activates = true;
    std::set<ChannelId> lost_channels;  // Its replicas of these are empty and inactive.
    bool supports_merges = false;       // Its replicas obey a seal and an exclusion.
    bool backfills = true;
    std::vector<NodeId> copied_archive_holders;
    bool uploads = true;
    bool holds_leases = true;
    std::optional<std::set<std::string>> on_air_names;  // If set, other channels have no leases.
    bool is_on_air = false;                             // Its primaries never finish a segment.
    bool syncs_directory = true;
    bool disk_unavailable = false;
    bool lacks_space = false;
    std::int64_t disk_offer_bytes = 0;
    std::uint64_t replica_bytes = 0;
  };
  struct Reply {
    int status = 0;  // 0 while the request is unanswered.
    nlohmann::json body;
  };

  // Returns once every controller can declare failures.
  TestCluster(int cabinet_count, int cabinet_size, int controller_count);

  void run_for(Duration duration);
  // Returns false if `condition` does not hold within `timeout`.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout);

  void start_node(const NodeId& node_id);  // From its snapshot.
  void start_controller(const NodeId& controller_id);
  // An isolated process neither sends nor receives, but a controller still reaches the store.
  void set_isolated(const NodeId& id, bool isolated);
  [[nodiscard]] bool is_isolated(const NodeId& id) const { return isolated_ids_.contains(id); }
  void set_cabinet_isolated(const std::string& cabinet, bool isolated);
  // Drops the messages from `source_cabinet` to `destination_cabinet`.
  void cut_link(const std::string& source_cabinet, const std::string& destination_cabinet) {
    cut_links_.emplace(source_cabinet, destination_cabinet);
  }
  void drop_summaries(const NodeId& source) { muted_ids_.insert(source); }
  void set_summary_loss(const NodeId& source, double loss) { summary_losses_[source] = loss; }
  // A paused process handles no input, and its messages are lost.
  void set_paused(const NodeId& id, bool paused);
  void set_store_available(bool available);
  void set_store(MemoryStore store);  // Ends every watch.
  // A stalled watch delivers nothing and does not end. The controller's next one works.
  void stall_watch(const NodeId& controller_id) { watches_.erase(controller_id); }
  void compact_store() { store_.compact_history(); }
  // Gives these controllers a new, empty store. All others use the first store.
  void start_second_store(StoreId id, std::set<NodeId> controller_ids);
  void restart_controllers();
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }  // Of the wall clock.
  [[nodiscard]] std::int64_t get_unix_time_ms() const;
  void fail_store_writes(const NodeId& controller_id) { read_only_ids_.insert(controller_id); }
  // Writes commit, but their results report an error.
  void set_write_results_lost(bool lost) { are_write_results_lost_ = lost; }

  RequestId start_request(const NodeId& controller_id, ControlRequest request);
  RequestId start_creation(const std::string& name, const NodeId& controller_id = "c1-controller");
  Reply wait_for_reply(RequestId request_id);
  Reply create_channel(const std::string& name) { return wait_for_reply(start_creation(name)); }

  [[nodiscard]] Node& get_node(const NodeId& node_id) { return nodes_.at(node_id); }
  [[nodiscard]] const std::map<NodeId, Node>& get_nodes() const { return nodes_; }
  [[nodiscard]] const ControllerCore& get_controller(const NodeId& id) const {
    return *controllers_.at(id);
  }
  // Of the controllers that start later.
  [[nodiscard]] ControllerSettings& get_controller_settings() { return controller_settings_; }
  [[nodiscard]] const MemoryStore& get_store() const { return store_; }
  [[nodiscard]] pb::ChannelConfig get_stored_config(const std::string& name) const;
  [[nodiscard]] pb::NodeRecord get_stored_node(const NodeId& node_id) const;
  [[nodiscard]] int get_event_count(const std::string& name) { return event_counts_[name]; }
  // The controller that emitted the last event with this name.
  [[nodiscard]] NodeId get_event_source(const std::string& name) { return event_sources_.at(name); }
  // By controller, since the last call.
  [[nodiscard]] std::map<NodeId, int> take_report_counts();

 private:
  // Moves to the first reachable candidate when its holder is isolated.
  struct Lease {
    NodeId holder;
    Epoch epoch = 0;
  };

  void run_step();
  [[nodiscard]] MemoryStore& select_store(const NodeId& controller_id);
  void advance_watch(const NodeId& controller_id);
  void end_watches();
  void deliver_input(const NodeId& destination, ControllerInput input);
  void execute_effect(const NodeId& source, ControllerEffect effect);
  void execute_node_effects(Node& node);
  void send_message(const NodeId& source, SendMessage send);
  [[nodiscard]] pb::NodeReport create_report(const Node& node);

  MonotonicTime now_;
  Duration clock_offset_{};
  std::uint64_t next_seed_ = 1;
  ControllerSettings controller_settings_;
  std::map<NodeId, double> summary_losses_;
  std::mt19937_64 random_{1};
  MemoryStore store_;
  MemoryStore second_store_;
  std::set<NodeId> second_store_user_ids_;
  std::map<NodeId, StoreWatch> watches_;  // By controller.
  bool is_store_available_ = true;
  bool are_write_results_lost_ = false;
  std::map<NodeId, Node> nodes_;
  std::map<NodeId, std::unique_ptr<ControllerCore>> controllers_;
  std::map<LogId, Lease> leases_;
  std::set<NodeId> isolated_ids_;
  std::set<std::pair<std::string, std::string>> cut_links_;
  std::set<NodeId> paused_ids_;
  std::set<NodeId> read_only_ids_;
  std::set<NodeId> muted_ids_;  // Controllers whose summaries are lost.
  std::deque<std::pair<NodeId, ControllerInput>> inputs_;
  std::map<RequestId, Reply> replies_;
  std::map<std::string, int> event_counts_;
  std::map<std::string, NodeId> event_sources_;
  std::map<NodeId, int> report_counts_;
};

// Returns "c2" for "c2-n1".
[[nodiscard]] inline std::string get_cabinet(const NodeId& id) {
  return id.substr(0, id.find('-'));
}

template <typename Range>
[[nodiscard]] std::size_t count_cabinets(const Range& node_ids) {
  std::set<std::string> cabinets;
  for (const NodeId& node_id : node_ids) cabinets.insert(get_cabinet(node_id));
  return cabinets.size();
}

// `cabinet` and `number` start at 1.
[[nodiscard]] pb::NodeInfo create_node_info(int cabinet, int number);

}  // namespace vmesh::control
