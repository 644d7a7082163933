#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "core/channel.h"
#include "log/commit_tracker.h"
#include "log/disk_budget.h"
#include "log/lease_grantor.h"
#include "log/record_log.h"
#include "log/rendition_store.h"
#include "log/wal_queue.h"
#include "log/wal_replay.h"

namespace vmesh::log {

// The nodes that get a copy of an acknowledgement.
struct Learners {
  std::vector<NodeId> replicas;   // Set if the commit changes a playlist, or ends a session.
  std::vector<NodeId> primaries;  // Set for the frame log.
  bool is_awaited = false;        // A late commit would delay a segment or a part.
  bool ends_segment = false;      // No record follows soon that would show primaries the commit.
  bool has_readers = false;       // This replica pushes the log's records to some node.
};

// What the logs of one channel share on a replica. Owned by ChannelReplica.
struct ReplicaEnvironment {
  Context& context;
  WalQueue& wal;
  const SavedSegments::Listener& listener;
  pb::Incarnations incarnations;
  bool active = false;      // Reconciled: the logs vote, acknowledge and serve.
  std::string stop_reason;  // Once this is set, the replica is never active again.
  std::function<Learners(LogNumber)> get_learners;
  Duration retention = kDefaultRetention;
  DiskShare disk_share;
  std::uint64_t stored_event_number = 0;  // See events::carry_history.
  std::int64_t max_frame_bytes = 0;       // See DiskUsage.
  LogIndex budgeted_index;  // disk_share counts the output of the frame log up to this record.
  MonotonicTime active_peers_time =
      kDistantPast;  // When all other members were last known to vote.
};

// One replica of one fenced log. The frame log and the rendition logs differ only in what consumes
// their committed records.
class ReplicaLog {
 public:
  ReplicaLog(ReplicaEnvironment& environment, const pb::ChannelConfig& config, LogNumber number,
             const StoredLog& stored);
  ReplicaLog(const ReplicaLog&) = delete;
  ReplicaLog& operator=(const ReplicaLog&) = delete;

  // Messages from writers. Require an active replica.
  void handle_lease_request(const NodeId& source, const pb::LeaseRequest& request, bool is_refused);
  void handle_append(const NodeId& source, const pb::AppendRequest& request);
  // Renews `lease`, and fills in its reply fields.
  void handle_heartbeat(const NodeId& source, MonotonicTime renewal_time,
                        pb::Heartbeat::Lease& lease);

  // Syncs and sends the acknowledgement that waits for AppendRequest.reply_delay_ms, if any.
  void send_held_reply();

  // `source` sent `notice` under `membership`.
  void handle_sync_notice(const NodeId& source, const pb::AppendReply& notice,
                          const pb::Membership& membership);

  // Copying from a peer replica whose tail is more recent. Also runs while reconciling.
  void request_copy(const NodeId& peer);
  void handle_copy_request(const NodeId& source, const pb::CopyRequest& request);
  void handle_copy_reply(const NodeId& source, const pb::CopyReply& reply);

  // Adopts what a peer knows to be committed or expired.
  void handle_peer_status(const pb::LogStatus& status);
  void merge_fence(const pb::Fence& fence);
  // Applies every record whose commit a stored record proves. For a log that has no more writers.
  void apply_proven_records();
  void handle_tick();

  // A write-ahead log file can be deleted once write_snapshot has repeated its live content.
  void handle_wal_rotation() { last_index_in_old_files_ = records_.get_tail().index; }
  void write_snapshot();
  // Returns what a restart would recover. The log must not be used afterwards.
  [[nodiscard]] StoredLog release_data();

  [[nodiscard]] pb::LogStatus create_status() const;
  [[nodiscard]] LogId get_id() const { return log_id_; }
  [[nodiscard]] RecordLog& get_records() { return records_; }
  [[nodiscard]] const RecordLog& get_records() const { return records_; }
  [[nodiscard]] LeaseGrantor& get_lease() { return lease_; }
  [[nodiscard]] const LeaseGrantor& get_lease() const { return lease_; }
  // Requires a rendition log.
  [[nodiscard]] RenditionStore& get_store() { return store_.value(); }
  [[nodiscard]] const RenditionStore& get_store() const { return store_.value(); }
  // The commit index, or that of the last record before one that waits for its commit record.
  [[nodiscard]] LogIndex get_applied_index() const {
    return store_ ? store_->get_applied_index() : records_.get_commit_index();
  }
  // When the tail last changed, or the holder's next records were waiting in a congested network.
  [[nodiscard]] MonotonicTime get_append_time() const { return append_time_; }

 private:
  // The last large reply to one peer's copy request.
  struct SentCopy {
    std::string request;  // Serialized.
    Duration timeout{};
    MonotonicTime expiry_time;  // Until then it may be queued, and is not repeated.
  };

  [[nodiscard]] bool has_space_for(const pb::Record& record) const;
  [[nodiscard]] pb::AppendReply::Result accept_records(const pb::AppendRequest& request);
  [[nodiscard]] bool append_record(const pb::Record& record);
  void append_early_records();
  void advance_commit(Position committed);
  // Continues after a peer's `base`. Returns false while the records that this would discard are
  // this replica's only durable copy of a saved segment.
  [[nodiscard]] bool adopt_base(const pb::LogBase& base);
  void send_append_reply(const NodeId& writer, Epoch epoch, pb::AppendReply::Result result,
                         std::uint64_t round, Duration max_delay = {});
  void persist_fence_change();
  [[nodiscard]] pb::LogHeader create_header() const;
  [[nodiscard]] pb::WalEntry create_header_entry();
  void write_header();
  void write_record(const pb::Record& record);

  ReplicaEnvironment& environment_;
  Context& context_;
  LogId log_id_;
  RecordLog records_;
  LeaseGrantor lease_;
  CommitTracker commit_tracker_;
  std::optional<RenditionStore> store_;
  // Records of the promised epoch that arrived before their predecessor.
  std::map<LogIndex, pb::Record> early_records_;
  MonotonicTime append_time_;
  MonotonicTime copy_deadline_ = kDistantPast;  // In the future while a copy request is pending.
  NodeId deferred_copy_source_;                 // Set while adopt_base waits for the archive.
  std::map<NodeId, SentCopy> sent_copies_;
  LogIndex last_index_in_old_files_ = 0;
  Sequence persisted_retention_floor_ = 0;
  MonotonicTime header_time_ = context_.get_time();  // When the retention timers were last saved.
  bool needs_reliable_reply_ = true;                 // From the last append.
  Throttle rejection_throttle_;
  std::optional<SendMessage> held_reply_;  // The next acknowledgement replaces it.
  Timer reply_timer_{context_.get_timers(), [this] { send_held_reply(); }};
};

using ReplicaLogs = std::vector<std::unique_ptr<ReplicaLog>>;  // By log number.

}  // namespace vmesh::log
