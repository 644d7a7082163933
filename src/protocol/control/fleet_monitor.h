#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "control/controller_context.h"
#include "control/ownership.h"
#include "control/store_mirror.h"

namespace vmesh::control {

// Tracks which nodes and controllers are alive, from node reports and other controllers' summaries,
// and derives which controller owns each cabinet and channel. Two controllers may briefly disagree
// about an owner; that costs only a failed compare-and-swap.
class FleetMonitor {
 public:
  struct NodeState {
    pb::NodeSummary summary;
    MonotonicTime report_time = kDistantPast;
    MonotonicTime direct_report_time = kDistantPast;  // Of a report to this controller.
    std::optional<MonotonicTime> disk_failure_time;
    bool is_announced = false;  // This controller's summaries have had its last direct report.
    bool is_slow = false;       // Its host's delay far exceeds the median of the heard nodes.
    bool is_heard = false;      // As of the last update_node or expire_reports.
  };

  FleetMonitor(ControllerContext& context, const StoreMirror& mirror);

  // Call for every input, before handling it, so that a pause is noticed before any decision.
  void detect_pause();
  void handle_tick();
  // When this controller last sent its summary to the others.
  [[nodiscard]] MonotonicTime get_summary_time() const { return summary_time_; }
  void handle_report(const NodeId& node_id, const pb::NodeReport& report);
  void handle_summary(const NodeId& controller_id, const pb::FleetSummary& summary);
  // Counts a registration that another controller just wrote as a report.
  void handle_registration(const NodeId& node_id);

  // Returns the nodes that have appeared, fallen silent, restarted or reported another disk state,
  // and those whose is_slow has changed.
  [[nodiscard]] std::set<NodeId> take_changed_nodes();

  [[nodiscard]] const NodeState& get_node_state(const NodeId& node_id) const;
  [[nodiscard]] Duration get_report_age(const NodeId& node_id) const;
  // True if the node has missed at most one report, and is not marked down.
  [[nodiscard]] bool is_up(const NodeId& node_id) const;
  [[nodiscard]] bool is_controller_up(const NodeId& controller_id) const;
  [[nodiscard]] std::size_t get_up_cabinet_count() const { return up_cabinet_count_; }

  [[nodiscard]] bool hears_majority() const { return hears_majority_; }
  // True if this controller cannot reach the store or most cabinets.
  [[nodiscard]] bool is_degraded() const { return !mirror_.is_fresh() || !hears_majority_; }
  // True if this controller has heard most cabinets for node_timeout, without being paused.
  [[nodiscard]] bool has_observed_majority() const;
  // True if it hears most cabinets, and every node that is not marked down.
  [[nodiscard]] bool hears_all_nodes() const;
  [[nodiscard]] bool has_heard_node() const { return has_heard_node_; }
  // Directly, or through another controller.
  [[nodiscard]] bool hears_any_node() const;
  // An operator's `cluster accept-store`, here or at another controller of this store.
  [[nodiscard]] bool is_store_accepted() const { return is_store_accepted_; }
  void accept_store();
  // True if the store has no channel, although this controller or another has read one before.
  [[nodiscard]] bool has_lost_channels() const;
  // True if it hears a node that has not uploaded its directory in the store's era.
  [[nodiscard]] bool hears_other_era() const;
  // True if it hears a controller that has verified the store.
  [[nodiscard]] bool hears_verified_controller() const;
  // The highest version that any process has reported, or that the mirror holds.
  [[nodiscard]] Version get_highest_version() const {
    return std::max(highest_version_, mirror_.get_version());
  }
  void record_replaced_stores(const StoreIds& ids) {
    replaced_store_ids_.insert(ids.begin(), ids.end());
  }
  // True if any node has left the mirror's store for another verified one.
  [[nodiscard]] bool is_store_replaced() const {
    return replaced_store_ids_.contains(mirror_.get_store_id());
  }
  // Copies the highest version and the replaced stores from the monitor of a discarded mirror.
  void inherit_history(const FleetMonitor& predecessor);
  // True if a missing report proves something about the node, and not about this controller.
  [[nodiscard]] bool can_declare_failures() const;

  // Controllers that accept ownership, in order of id. May exclude this one, and may be empty.
  [[nodiscard]] const std::vector<NodeId>& get_owners() const { return owners_; }
  [[nodiscard]] std::uint64_t get_owner_change_count() const { return owner_change_count_; }
  [[nodiscard]] bool owns_shard(std::size_t shard) const {
    return shard_owners_[shard] == context_.get_id();
  }
  // Returns an empty id if there is no owner.
  [[nodiscard]] const NodeId& get_channel_owner(ChannelId channel_id) const;
  // True if this controller has owned the channel for long enough to have its reports.
  [[nodiscard]] bool can_repair_channel(ChannelId channel_id) const;
  [[nodiscard]] bool owns_cabinet(const std::string& cabinet) const;

 private:
  struct ControllerState {
    MonotonicTime summary_time = kDistantPast;
    bool accepts_ownership = false;
    bool has_verified_store = false;
    MonotonicTime return_time = kDistantPast;  // Of its first summary after a timeout.
    bool is_flapping = false;                  // It timed out soon after its previous return, too.
  };

  void record_version(Version version) { highest_version_ = std::max(highest_version_, version); }
  // Returns null for a node that the store lacks.
  NodeState* update_node(const pb::NodeSummary& summary, MonotonicTime report_time);
  void expire_reports();
  void update_slow_nodes();
  [[nodiscard]] bool is_flapping(const NodeId& controller_id) const;
  void count_cabinets();
  // True if this controller has not been degraded or paused for node_timeout, and hears every
  // controller that the others hear.
  [[nodiscard]] bool accepts_ownership() const;
  void update_owners();
  [[nodiscard]] NodeId select_owner(const std::string& key) const;
  void send_summary();

  ControllerContext& context_;
  const StoreMirror& mirror_;
  std::unordered_map<NodeId, NodeState> nodes_;
  std::set<NodeId> direct_ids_;  // The nodes that have reported to this controller recently.
  std::set<NodeId> changed_ids_;
  MonotonicTime next_expiry_time_ = MonotonicTime::max();  // No heard node falls silent earlier.
  std::uint64_t hearing_change_count_ = 0;
  // The sum of that and the mirror's node changes, at the last count_cabinets.
  std::uint64_t counted_change_count_ = 0;
  std::map<NodeId, ControllerState> controllers_;
  std::size_t up_cabinet_count_ = 0;
  bool hears_majority_ = false;
  bool has_heard_node_ = false;
  bool is_store_accepted_ = false;
  bool has_heard_of_lost_channels_ = false;
  MonotonicTime last_report_time_ = kDistantPast;
  Version highest_version_ = 0;
  std::set<StoreId> replaced_store_ids_;
  MonotonicTime other_era_time_ = kDistantPast;  // Of such a report from an unregistered node.

  MonotonicTime input_time_;
  MonotonicTime observation_start_time_;  // Last start, pause or loss of the majority.
  // When another controller last heard one that this one does not. Nodes may be reporting to it.
  MonotonicTime partial_view_time_ = kDistantPast;
  std::vector<NodeId> owners_;
  std::uint64_t owner_change_count_ = 0;
  MonotonicTime owners_change_time_;
  std::vector<NodeId> shard_owners_;
  std::vector<MonotonicTime> shard_change_times_;
  // Since then, the owners have never stayed the same for kFlapTimeout.
  MonotonicTime first_change_time_;
  Throttle summary_throttle_;
  Throttle heard_ids_throttle_;
  bool is_summary_urgent_ = false;
  MonotonicTime summary_time_ = kDistantPast;
};

}  // namespace vmesh::control
