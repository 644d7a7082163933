#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "log/channel_replica.h"
#include "log/scrubber.h"
#include "log/unmerged_data.h"

namespace vmesh::log {

// One rendition of a replica, as the delivery core needs it. See SavedSegments.
struct RenditionView {
  const pb::LiveEdge* live_edge = nullptr;  // Null unless the replica votes in read barriers.
  LogIndex edge_index = 0;                  // The log_index of its live edge, even if that is null.
  Sequence listing_floor = 0;
  PendingChanges pending_changes;
};

// All replicas of one node, and the write-ahead log that they share. Performs no I/O.
class ReplicaService : public SegmentReader {
 public:
  // Runs repeatedly while a replica's frame log is orphaned.
  using OrphanHandler = std::function<void(const OrphanedFrameLog&)>;

  // Adds the stored channel configurations to the directory. A replica starts when
  // handle_channel_change is called for its channel.
  ReplicaService(Context& context, const RecoveredState& recovered, OrphanHandler on_orphan);

  void handle_channel_change(ChannelId channel_id);
  // Requires a channel in the directory, and a valid message.log_number.
  void handle_message(const NodeId& source, pb::Message message);
  void handle_heartbeat(const NodeId& source, pb::Heartbeat heartbeat);
  void handle_segment_stored(const SegmentStored& stored);
  void handle_segment_loaded(const SegmentLoaded& loaded);
  void handle_disk_sample(std::uint64_t free_bytes);
  // Maintains what the replicas share. Each replica has a timer of its own.
  void handle_tick();

  [[nodiscard]] WalQueue& get_wal() { return wal_; }
  [[nodiscard]] const std::map<ChannelId, std::unique_ptr<ChannelReplica>>& get_replicas() {
    return replicas_;
  }
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] std::size_t count_stalled_renditions() const;
  // Returns a channel for which ChannelReplica::is_recovering holds.
  [[nodiscard]] std::optional<ChannelId> find_reconciling_channel() const;
  // Sets replicas, disk_free_bytes, disk_offer and disk_unavailable.
  void fill_report(pb::NodeReport& report) const;

  void set_listener(SavedSegments::Listener listener) { listener_ = std::move(listener); }
  [[nodiscard]] RenditionView view_rendition(LogId log_id) const;
  [[nodiscard]] std::vector<SegmentPointer> list_open_parts(LogId log_id) const;
  // Returns none if this node has no replica of the channel.
  [[nodiscard]] const pb::Incarnations& get_incarnations(ChannelId channel_id) const;
  void read_segment(SegmentKey key, std::function<void(const SegmentRead&)> callback) override;

 private:
  struct UnclaimedChannel {
    StoredChannel stored;
    MonotonicTime start_time;  // Of its retention period.
  };

  [[nodiscard]] ChannelReplica* find_replica(ChannelId channel_id) const;
  [[nodiscard]] RenditionStore* find_store(LogId log_id) const;
  [[nodiscard]] std::optional<SegmentKey> find_stored_key(SegmentKey lower_bound) const;
  void handle_replica_timeout(ChannelId channel_id);
  void start_replica(const pb::ChannelConfig& config, StoredChannel stored);
  // Removes the replica or the unclaimed data of `channel_id`, and returns what the disk holds.
  [[nodiscard]] StoredChannel release_data(ChannelId channel_id);
  // Deletes the logs and segments of `stored`. Keeps and returns the segments that `merge`, which
  // may be null, has not renamed.
  StoredChannel delete_data(ChannelId channel_id, const StoredChannel& stored,
                            const pb::Merge* merge = nullptr);
  // Moves the logs and the renamed segments of a stopped replica to the archive of the merge that
  // has excluded it, if any, and then starts a new replica with the other segments.
  void advance_exclusion(ChannelId channel_id);
  void stage_archive(const pb::ChannelConfig& config, const pb::Merge& merge, StoredChannel stored);
  void expire_unclaimed();
  [[nodiscard]] std::vector<DiskUsage> list_disk_usages() const;
  // Returns what the channel of `replica` will demand on air, at the bitrate of its archives.
  [[nodiscard]] std::int64_t estimate_resumed_demand(const ChannelReplica& replica) const;
  void assign_disk_shares(const std::vector<DiskUsage>& usages);
  void select_replica_to_move(pb::NodeReport& report) const;
  void maintain_wal();
  void write_snapshots();
  void write_stored_channel(ChannelId channel_id, const StoredChannel& stored);

  Context& context_;
  OrphanHandler on_orphan_;
  WalQueue wal_;
  RepairBudget repair_budget_;
  DiskBudget disk_budget_{context_.get_settings()};
  Scrubber scrubber_;
  SavedSegments::Listener listener_;
  std::map<ChannelId, std::unique_ptr<ChannelReplica>> replicas_;
  // The data of channels that the directory does not list, or does not assign to this node.
  std::map<ChannelId, UnclaimedChannel> unclaimed_;
  std::map<ChannelId, SegmentCopier> copiers_;  // Of excluded replicas.
  MonotonicTime start_time_;
  MonotonicTime wal_usable_time_ = start_time_;  // When it was last healthy, or only lacked space.
  std::optional<MonotonicTime> snapshot_time_;   // Set while older write-ahead log files exist.
  MonotonicTime sufficient_space_time_ = start_time_;  // When all demands last fitted the disk.
  Throttle recovery_throttle_;
  Throttle share_throttle_;
};

}  // namespace vmesh::log
