#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "log/candidate.h"
#include "log/commit_tracker.h"
#include "log/takeover_slack.h"

namespace vmesh::log {

// Returns the epoch-start record that continues grant.tail unchanged.
[[nodiscard]] pb::Record create_first_record(const Grant& grant);

// A writer's records after its commit index. Each has its state and body.
struct UncommittedTail {
  Epoch epoch = 0;
  LogIndex first_index = 0;
  std::vector<pb::Record> records;
};

// The holder of one epoch of one log: it appends records, commits them and renews the lease. Ingest
// nodes and primaries use this same class. The directory must list the channel whenever a method
// other than release is called.
class Writer final : public LeaseHolder {
 public:
  enum class Status : std::uint8_t {
    kLeading,
    kSuspended,   // The lease may have expired. The owner produces nothing until a renewal.
    kExpired,     // Final. The lease has been released.
    kSuperseded,  // Final. A replica has promised a higher epoch.
  };

  // Appends `first_record`. No earlier record counts as committed until that one does.
  Writer(Context& context, LogId log_id, const Grant& grant, pb::Record first_record);
  ~Writer();

  // `listener` runs after each timeout of the writer: when its status becomes final, and every
  // 10 ms while a commit or a renewal is overdue. It may destroy the writer.
  void set_listener(std::function<void()> listener) { listener_ = std::move(listener); }

  // Sends `record` to the replicas at `deadline`, in one message with those
  // appended until then. It does not wait if the next record is expected after the earliest such
  // deadline.
  void append(pb::Record record, MonotonicTime deadline = kDistantPast,
              MonotonicTime next_record_time = kDistantPast);
  // The same for a chunk whose commit nobody awaits. The replicas sync and acknowledge it together
  // with the next frames, which they are expected to have within `frame_delay`.
  void append_lazily(pb::Record record, MonotonicTime deadline, Duration frame_delay);
  // A primary calls this when further frames are committed.
  void observe_frame_commit();
  // Sends the appended records without waiting for their deadline.
  void flush_batch() {
    if (!batch_.empty()) send_batch();
  }

  void handle_append_reply(const NodeId& source, const pb::Message& message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime renewal_time,
                              const pb::Heartbeat::Lease& lease);
  // A primary passes the state of each frame record on its arrival. Without them, it renews at the
  // shortest interval.
  void observe_input(const pb::FrameState& input);
  // Sets Heartbeat.Lease.needs_single_frames.
  void set_needs_single_frames(bool value) { needs_single_frames_ = value; }
  // `value` is true while the owner has processed all the input that it has.
  void set_awaits_input(bool value) { awaits_input_ = value; }

  // Lets another candidate, `successor` first, acquire the lease at once.
  void release(pb::Cause cause, const NodeId& successor = {}, Duration move_penalty = {});

  [[nodiscard]] Status get_status() const;
  [[nodiscard]] bool has_ended() const { return final_status_.has_value(); }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] bool has_seen_higher_epoch() const { return highest_promise_ > epoch_; }
  // The state after the last appended record.
  [[nodiscard]] const pb::LogState& get_state() const { return state_; }
  // The state after the last committed record. Null until the first record is committed.
  [[nodiscard]] const pb::LogState* find_committed_state() const;
  [[nodiscard]] bool is_all_committed() const { return batch_.empty() && uncommitted_.empty(); }
  [[nodiscard]] UncommittedTail copy_uncommitted_tail() const;
  // False while so much is uncommitted that the owner should wait.
  [[nodiscard]] bool has_capacity() const;
  // How long the oldest uncommitted record has waited since the last commit. Beyond a lease
  // duration, this omits the delay that load explains.
  [[nodiscard]] Duration get_stall_duration() const;
  // For how long the acknowledgement of the oldest uncommitted record has been due.
  [[nodiscard]] Duration get_commit_lag() const;
  // True if a replica's last answer was that it has no memory or disk space.
  [[nodiscard]] bool is_replica_full() const;
  // True if the other replicas are no quorum.
  [[nodiscard]] bool is_quorum_full() const;

 private:
  struct Replica {
    MonotonicTime renewal_time;  // See LeaseHolder::get_renewal_time.
    std::uint64_t round = 1;
    bool needs_retransmission = false;
    bool has_partial_retransmission = false;  // Its acceptance sends the next part.
    bool full = false;
    bool has_readers = true;                  // See AppendReply.
    MonotonicTime retry_time = kDistantPast;  // Of the last probe or retransmission.
  };

  void update_membership() override;
  [[nodiscard]] ChannelId get_channel_id() const override { return log_id_.channel_id; }
  [[nodiscard]] pb::Heartbeat::Lease create_lease() const override;
  [[nodiscard]] Duration get_heartbeat_interval() const override;
  [[nodiscard]] MonotonicTime get_renewal_time(const NodeId& replica) const override;

  [[nodiscard]] const pb::Membership& get_membership() const;
  void detach_lease();
  // Returns the time since a quorum's renewal, less what the replicas add to the lease.
  [[nodiscard]] Duration get_renewal_age() const;
  // The same, without the time for which this node has allowed the replicas to hold their replies.
  [[nodiscard]] Duration get_silence() const;
  [[nodiscard]] MonotonicTime get_silence_start_time() const;
  // Requires an uncommitted record.
  [[nodiscard]] MonotonicTime get_wait_start_time() const;
  // Returns how long the replicas may hold their acknowledgements of batch_.
  [[nodiscard]] Duration compute_reply_delay() const;
  void add_to_batch(pb::Record record, MonotonicTime deadline, MonotonicTime next_record_time);
  [[nodiscard]] Duration get_queue_onset_delay() const;
  [[nodiscard]] Duration get_slack() const;
  // True if `node_id` has recently answered, over a link with little loss, and has space.
  [[nodiscard]] bool is_healthy(const NodeId& node_id) const;
  // True unless the loss of any one acknowledgement would delay no commit.
  [[nodiscard]] bool needs_reliable_replies() const;
  // True if one failure can take both this node and a replica.
  [[nodiscard]] bool shares_failure_with_replica() const;
  void schedule_timeout();
  void handle_timeout();
  void repeat_appends();
  void send_batch();
  [[nodiscard]] LogIndex get_synced_index(const NodeId& replica) const;
  void advance_commit();
  // Returns the latest time at which a quorum of `membership` has renewed.
  [[nodiscard]] MonotonicTime get_quorum_renewal_time(const pb::Membership& membership) const;
  void observe_promise(Epoch promised_epoch);
  [[nodiscard]] pb::Message create_append(const Replica& replica) const;
  void retransmit(const NodeId& node_id, Replica& replica);

  Context& context_;
  LogId log_id_;
  Epoch epoch_;
  Epoch highest_promise_ = 0;
  std::uint64_t token_;
  Position tail_;  // Of the records that were sent.
  pb::LogState state_;
  std::vector<pb::Record> batch_;  // Not sent yet.
  std::size_t batch_bytes_ = 0;
  MonotonicTime batch_start_time_;  // When its first record was appended.
  MonotonicTime batch_deadline_ = MonotonicTime::max();
  Duration batch_frame_delay_ = Duration::max();  // 0 unless all of batch_ was appended lazily.
  std::deque<pb::Record> uncommitted_;
  std::deque<MonotonicTime> append_times_;     // Of uncommitted_.
  std::deque<MonotonicTime> reply_due_times_;  // Of uncommitted_, in ascending order.
  std::size_t uncommitted_bytes_ = 0;
  bool needs_single_frames_ = false;
  bool awaits_input_ = false;
  LogIndex commit_index_ = 0;  // Invariant: 0, or the index of a record of epoch_.
  pb::LogState committed_state_;
  MonotonicTime progress_time_;
  NodeId catch_up_source_;
  std::uint64_t membership_number_ = 0;
  std::map<NodeId, Replica> replicas_;
  CommitTracker commit_tracker_;
  // The highest in any acknowledgement. A commit record thus has that of a quorum.
  pb::PolicyVersion policy_version_;
  MonotonicTime renewal_time_;  // The latest time at which a quorum is known to have renewed.
  std::optional<Status> final_status_;
  TakeoverSlack slack_{log_id_.number};
  MonotonicTime timeout_time_ = kDistantPast;  // Of the last handle_timeout.
  std::function<void()> listener_;
  Timer timer_{context_.get_timers(), [this] { handle_timeout(); }};
};

}  // namespace vmesh::log
