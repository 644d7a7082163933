#pragma once

#include <deque>
#include <optional>
#include <unordered_set>

#include "control/cluster_state.h"

namespace vmesh::control {

// The channels of this controller that may need a repair: those whose record or reports have
// changed, those that wait for something, and all after a change of a node or of the owners. A slow
// sweep adds the others, for the steps that depend on the nodes' loads.
class RepairQueue {
 public:
  explicit RepairQueue(ClusterState& state) : state_(state) {}

  // Adds what has changed since the last call, and advances the sweep.
  void collect_changes();
  // Does nothing if the channel is queued, or is not this controller's.
  void add_channel(ChannelId channel_id);

  // Channels on air have a queue of their own, so that they wait for no others.
  [[nodiscard]] std::size_t get_size(Basis basis) const { return queues_[basis].size(); }
  // Removes the first channel. Returns null if it has since been deleted or changed its owner.
  [[nodiscard]] const StoreIndex::Channel* take_channel(Basis basis);

 private:
  [[nodiscard]] const StoreIndex::Channel* find_owned_channel(ChannelId channel_id) const;

  ClusterState& state_;
  PerBasis<std::deque<ChannelId>> queues_;
  PerBasis<std::unordered_set<ChannelId>> queued_ids_;
  std::uint64_t change_count_ = 0;  // Of nodes and owners.
  StoreIndex::Cursor cursor_;
  int fast_sweep_count_ = 0;  // The sweep is fast until it has reached the end this many times.
};

// True if no step of repair is due for `record` until it, its reports or a node changes.
[[nodiscard]] bool is_settled(const pb::ChannelRecord& record, const LoadModel& model,
                              const ChannelReports& reports);

}  // namespace vmesh::control
