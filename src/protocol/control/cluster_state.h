#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/channel_reports.h"
#include "control/controller_context.h"
#include "control/fleet_monitor.h"
#include "control/load_model.h"
#include "control/repair.h"
#include "control/store_index.h"
#include "control/store_mirror.h"

namespace vmesh::control {

// Nodes in this many cabinets sync an operator's change before it is confirmed.
inline constexpr std::size_t kSyncCabinetCount = 2;

// Returns the replicas, former replicas and candidates of `config`.
[[nodiscard]] std::set<NodeId> get_role_nodes(const pb::ChannelConfig& config);

// Everything that one controller knows about the cluster, and the way to change a channel.
class ClusterState {
 public:
  explicit ClusterState(ControllerContext& context)
      : context_(context), mirror_(context), monitor_(context, mirror_) {}

  [[nodiscard]] StoreMirror& get_mirror() { return mirror_; }
  [[nodiscard]] const StoreMirror& get_mirror() const { return mirror_; }
  [[nodiscard]] FleetMonitor& get_monitor() { return monitor_; }
  [[nodiscard]] const FleetMonitor& get_monitor() const { return monitor_; }
  [[nodiscard]] ChannelReports& get_reports() { return reports_; }
  [[nodiscard]] const ChannelReports& get_reports() const { return reports_; }
  [[nodiscard]] StoreIndex& get_index() { return index_; }
  [[nodiscard]] const StoreIndex& get_index() const { return index_; }
  [[nodiscard]] std::vector<const StoreIndex::Channel*> list_owned_channels() const;
  // Returns the model with current node health. It includes this controller's pending writes.
  [[nodiscard]] LoadModel& get_load_model();

  // Propagates the mirror's changes to the load model and the transport.
  void apply_store_changes();
  // Time since this controller first saw the channel's current membership number.
  [[nodiscard]] Duration get_membership_age(ChannelId channel_id) const;

  // Requires can_write_channel. Once the write commits, logs `step` and pushes the configuration to
  // the nodes that have or had a role.
  void write_channel(const pb::ChannelRecord& record, RepairStep step);
  // Requires can_write_node. Logs `step` once the write commits.
  void write_node(pb::NodeRecord record, RepairStep step);
  // The same for a record of a backup, which keeps its stamps.
  void restore_node(const pb::NodeRecord& record);
  void restore_channel(const pb::ChannelRecord& record);
  // Starts a write for each stored channel of which this controller has read a tombstone.
  void restore_tombstones();
  // Erases the revocation pages of deleted channels, and replaces a lost version of the playback
  // keys that a channel requires.
  void maintain_playback_records();
  // True if the store has every change that the node knew when the store's era started.
  [[nodiscard]] bool has_uploaded(const NodeId& node_id) const;
  // True if the nodes that have not are all in one cabinet, so the store has every confirmed
  // change.
  [[nodiscard]] bool has_enough_uploads();
  // Returns a generation above all that a lost store can have confirmed without this one knowing.
  [[nodiscard]] std::uint32_t get_min_new_generation();
  [[nodiscard]] bool has_role(const NodeId& node_id) const;
  // True if the controller is silent, and its cabinet had nodes, all of which are removed.
  [[nodiscard]] bool is_controller_removed(const pb::NodeInfo& controller) const;
  [[nodiscard]] const pb::NodeInfo& get_self() const { return context_.get_settings().self; }
  void write_tombstone(const pb::ChannelConfig& config, RepairStep step);
  // Returns `config` and the addresses of the nodes that have a role in it.
  [[nodiscard]] pb::DirectoryEntries create_entries(const pb::ChannelConfig& config) const;
  void push_channel(const pb::ChannelConfig& config, const std::set<NodeId>& destinations);

 private:
  struct Reservation {
    std::vector<NodeId> node_ids;
    std::int64_t byte_count = 0;  // On each of them.
  };
  struct ReleasedReservation {
    std::int64_t byte_count = 0;
    MonotonicTime release_time;
  };

  void update_model_node(const pb::NodeRecord& record);
  void update_model_channel(const pb::ChannelRecord& record);
  [[nodiscard]] pb::DiskOffer compute_disk_offer(const NodeId& node_id);
  void apply_channel_change(const std::string& name);

  ControllerContext& context_;
  StoreMirror mirror_;
  FleetMonitor monitor_;
  ChannelReports reports_;
  LoadModel model_;
  StoreIndex index_;
  bool has_loaded_ = false;
  Version required_key_set_version_ = 0;  // The highest of any channel.
  Throttle playback_throttle_;
  // The mirror's count of node changes when enough nodes were last found to have uploaded.
  std::uint64_t uploaded_change_count_ = 0;
  std::set<std::string> revived_names_;              // The store has undone their deletion.
  std::map<std::string, Reservation> reservations_;  // Of backfills, by channel name.
  // The end of a backfill can arrive through the store before a disk offer that counts its bytes.
  std::multimap<NodeId, ReleasedReservation> released_reservations_;
};

}  // namespace vmesh::control
