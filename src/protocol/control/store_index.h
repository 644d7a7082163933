#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "control/fleet_monitor.h"
#include "control/store_mirror.h"

namespace vmesh::control {

// Finds the mirror's nodes and channels by what a repair needs, so that no tick scans them.
class StoreIndex {
 public:
  struct Channel {
    const StoreMirror::Entry<pb::ChannelRecord>* entry = nullptr;
    // When this controller first saw the current membership number, and the channel on air.
    std::uint64_t membership_number = 0;
    MonotonicTime membership_time;
    MonotonicTime on_air_time;
  };
  using Cursor = std::pair<std::size_t, ChannelId>;  // A shard, and the next id in it.

  using RecordsByName = std::map<std::string, const pb::ChannelRecord*>;

  // Call each after the entry has changed.
  void update_node(const pb::NodeRecord& record);
  void update_channel(const StoreMirror::Entry<pb::ChannelRecord>& entry, MonotonicTime now);

  [[nodiscard]] const std::map<std::string, std::set<NodeId>>& get_cabinets() const {
    return cabinets_;
  }
  [[nodiscard]] const std::set<NodeId>& get_suspected_ids() const { return suspected_ids_; }

  // Returns null for an unknown or deleted channel.
  [[nodiscard]] const Channel* find_channel(ChannelId channel_id) const;
  [[nodiscard]] const std::set<ChannelId>& get_on_air_ids() const { return on_air_ids_; }
  [[nodiscard]] const RecordsByName& get_live_channels() const { return live_channels_; }
  [[nodiscard]] const RecordsByName& get_suspended_channels() const { return suspended_channels_; }
  // The channels with a handover, a retiring replica or an archive.
  [[nodiscard]] const std::set<ChannelId>& get_moving_ids() const { return moving_ids_; }
  // Returns up to `max_count` of this controller's channels from `cursor` on, and advances it. It
  // returns to the start after a shorter result.
  [[nodiscard]] std::vector<const Channel*> list_owned_channels(const FleetMonitor& monitor,
                                                                Cursor& cursor,
                                                                std::size_t max_count) const;
  // Returns the channels that have changed, or whose write has failed, since the last call.
  [[nodiscard]] std::set<ChannelId> take_changed_ids() { return std::exchange(changed_ids_, {}); }

 private:
  std::map<std::string, std::set<NodeId>> cabinets_;
  std::unordered_map<NodeId, std::string> node_cabinets_;
  std::set<NodeId> suspected_ids_;
  std::map<Cursor, Channel> channels_;
  std::unordered_map<const StoreMirror::Entry<pb::ChannelRecord>*, ChannelId> ids_;
  std::set<ChannelId> on_air_ids_;
  RecordsByName live_channels_;
  RecordsByName suspended_channels_;
  std::set<ChannelId> moving_ids_;
  std::set<ChannelId> changed_ids_;
};

}  // namespace vmesh::control
