#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "log/archive_copier.h"
#include "log/backfill.h"
#include "log/broadcast_admission.h"
#include "log/delay_tracker.h"
#include "log/frame_feed.h"
#include "log/primary_supervisor.h"
#include "log/publisher_registry.h"
#include "log/replica_lifecycle.h"
#include "log/session_monitor.h"

namespace vmesh::log {

// One node's replica of all logs of one channel.
class ChannelReplica {
 public:
  // `find_replica` returns this node's replica of another channel id, or null.
  using ReplicaFinder = std::function<const ChannelReplica*(ChannelId)>;

  // `on_timeout` must call handle_tick, and may then destroy the replica.
  ChannelReplica(Context& context, WalQueue& wal, RepairBudget& budget,
                 const SavedSegments::Listener& listener, ReplicaFinder find_replica,
                 std::function<void()> on_timeout, const pb::ChannelConfig& config,
                 StoredChannel stored);
  ChannelReplica(const ChannelReplica&) = delete;
  ChannelReplica& operator=(const ChannelReplica&) = delete;

  void handle_config(const pb::ChannelConfig& config);
  void handle_message(const NodeId& source, pb::Message message);
  void handle_heartbeat(const NodeId& source, MonotonicTime renewal_time,
                        pb::Heartbeat::Lease& lease);
  void handle_segment_loaded(const SegmentLoaded& loaded);
  void handle_tick();

  // An idle replica is off air, and agrees with its peers. It sends nothing, keeps their last
  // statuses, and needs ticks only to expire segments. Any input that may change its state ends
  // that.
  [[nodiscard]] bool is_idle() const { return is_idle_; }

  // True from the joint phase that replaces this replica until it is dropped.
  [[nodiscard]] bool is_leaving() const;
  [[nodiscard]] DiskUsage get_disk_usage() const;
  void set_disk_share(const DiskShare& share) { environment_.disk_share = share; }

  void handle_wal_rotation();
  void write_snapshot();
  // Returns what a restart would recover. The replica must not be used afterwards.
  [[nodiscard]] StoredChannel release_data();

  [[nodiscard]] bool is_active() const { return environment_.active; }
  [[nodiscard]] const ArchiveCopier& get_archives() const { return archives_; }
  [[nodiscard]] const ReplicaLogs& get_logs() const { return logs_; }
  // True if this replica can write, and every other member has recently reported that it votes.
  [[nodiscard]] bool are_members_usable() const {
    return environment_.wal.is_healthy() && !environment_.disk_share.is_exhausted() &&
           backfill_.are_peers_active(config_.membership());
  }
  void set_stored_event_number(std::uint64_t number) { environment_.stored_event_number = number; }
  // True from the start of a member until it votes, and has copied the segments that it lacked.
  [[nodiscard]] bool is_recovering() const;
  [[nodiscard]] const pb::Incarnations& get_incarnations() const {
    return environment_.incarnations;
  }
  [[nodiscard]] const ReplicaLifecycle& get_lifecycle() const { return lifecycle_; }
  // Returns null if the replica is stopped, or unless `number` is a rendition log of the channel.
  [[nodiscard]] RenditionStore* find_store(LogNumber number);
  [[nodiscard]] std::deque<SegmentKey> list_renamed_segments(const pb::Merge& merge) const;
  [[nodiscard]] std::optional<OrphanedFrameLog> find_orphaned_frame_log() const;
  [[nodiscard]] pb::ReplicaReport create_report() const;
  [[nodiscard]] std::size_t get_byte_count() const;
  [[nodiscard]] std::size_t count_stalled_renditions() const {
    return is_active() ? delay_tracker_.count_stalled_renditions() : 0;
  }

 private:
  void route_message(const NodeId& source, pb::Message message);
  void renew_lease(const NodeId& source, MonotonicTime renewal_time, pb::Heartbeat::Lease& lease);
  void run_periodic_work();
  // Call after each input. Only a deadline of a lease, or unfinished work, causes a wakeup soon.
  void schedule_tick();
  void handle_release(const NodeId& source, LogNumber number, const pb::LeaseRelease& release,
                      bool is_withdrawal);
  void handle_member_message(const NodeId& source, const pb::Message& message);
  void handle_writer_message(const NodeId& source, const pb::Message& message);
  void handle_reconcile_request(const NodeId& source, const pb::ReconcileRequest& request);
  void handle_peer_status(const NodeId& source, const pb::ReplicaStatus& status);
  void advance_archive();
  // True if this replica, or this node's replica of an archive of the channel, lacks segments that
  // a peer holds.
  [[nodiscard]] bool is_backfilling() const;
  void advance_lifecycle();
  void supervise_primary(LogNumber number);
  void persist_retirement();
  [[nodiscard]] bool can_idle() const;
  // True if this replica is on air, and needs no records or segments from its peers.
  [[nodiscard]] bool is_steady() const;
  // `has_notices` says that sync notices are about to go to the peers.
  void send_due_status(bool has_notices);
  void send_peer_status(const std::vector<NodeId>& peers, Duration interval = kStatusInterval,
                        Duration max_delay = {});
  [[nodiscard]] pb::ReplicaStatus create_status(std::uint64_t request_token) const;

  Context& context_;
  ReplicaEnvironment environment_;
  ReplicaLogs logs_;
  ReplicaLifecycle lifecycle_;
  const pb::ChannelConfig& config_ = lifecycle_.get_config();
  FrameFeed frame_feed_;
  Backfill backfill_;
  ArchiveCopier archives_;
  DelayTracker delay_tracker_{context_, logs_};
  BroadcastAdmission admission_{context_, logs_};
  std::map<LogNumber, PrimarySupervisor> supervisors_;     // Since the last activation.
  std::map<NodeId, std::vector<Position>> earlier_tails_;  // From each peer's previous status.
  MonotonicTime single_frame_request_time_ = kDistantPast;
  std::uint64_t retirement_entry_number_ = 0;  // Of the snapshot of a retired generation's end.
  MonotonicTime status_time_ = kDistantPast;   // Of the last one to the peers.
  Duration status_interval_{};                 // What that one stated.
  MonotonicTime unsteady_peer_time_ = kDistantPast;  // Of the last status that was not steady.
  MonotonicTime tick_time_ = kDistantPast;
  bool needs_tick_ = true;  // An input may have started work that handle_tick continues.
  bool is_idle_ = false;
  bool
      needs_initial_backfill_;  // False for a new member, since the one it replaces keeps its data.
  PublisherRegistry publishers_{context_};
  SessionMonitor session_{context_, config_, logs_, publishers_};
  Timer timer_;
};

}  // namespace vmesh::log
