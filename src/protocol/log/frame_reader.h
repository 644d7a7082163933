#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "log/commit_tracker.h"
#include "runtime/context.h"

namespace vmesh::log {

// The input that a rendition reads if it returns at the end of a session: more than one segment.
inline constexpr std::uint64_t kSessionTailSeconds = 3;

// Reads the committed records of a channel's frame log in order. One replica, the source, pushes
// records before they commit, and the reader holds them until it learns of their commit. It changes
// the source if committed records are late, or another replica's link is measurably better.
class FrameReader {
 public:
  // `reader_log` is the rendition log that this node writes, or is about to. A node that is a
  // replica starts with itself instead of `source`.
  FrameReader(Context& context, LogId reader_log, LogIndex next_index, const NodeId& source);
  ~FrameReader() { unsubscribe(); }
  FrameReader(const FrameReader&) = delete;
  FrameReader& operator=(const FrameReader&) = delete;

  void handle_reply(pb::ReadReply reply);
  void handle_sync_notice(const NodeId& replica, const pb::Message& message);
  void handle_heartbeat_reply(const NodeId& replica, const pb::Heartbeat::Lease& lease);
  // Renews the subscription if that is due soon. Call when a packet goes to the source anyway.
  void renew_early();

  // Discards the records before `index`. Returns false, and changes nothing, if `index` has been
  // popped or lies beyond the next record to commit.
  [[nodiscard]] bool try_skip_to(LogIndex index);
  [[nodiscard]] std::optional<pb::Record> pop_record();
  [[nodiscard]] const NodeId& get_source() const { return source_; }
  // Of the committed records that have not been popped.
  [[nodiscard]] std::size_t get_record_count() const { return committed_count_; }
  // The highest index that is known to be committed.
  [[nodiscard]] LogIndex get_commit_index() const { return commit_.index; }
  // Time since the next record to receive was both requested and known to be committed.
  [[nodiscard]] Duration get_lag() const;
  // If the replicas no longer hold the next record, returns the index of their live edge.
  [[nodiscard]] std::optional<LogIndex> get_restart_index() const { return restart_index_; }

 private:
  struct ReplicaState {
    LogIndex index = 0;  // The highest one that the replica has reported.
    bool is_stopping = false;
  };

  [[nodiscard]] const pb::Membership& get_membership() const;
  [[nodiscard]] LogIndex get_next_uncommitted_index() const {
    return first_index_ + committed_count_;
  }
  // Returns false if `record` does not continue the records held.
  [[nodiscard]] bool store_record(pb::Record record);
  void commit_through(LogIndex index);
  void observe_commit(Position commit);
  // Returns the replica with the best link that is not the source and holds `index`, or null.
  [[nodiscard]] const NodeId* find_alternative(LogIndex index) const;
  void schedule_timeout();
  void handle_timeout();
  void review_source();
  void switch_source(const NodeId& replica);
  void send_request(bool rewind);
  void unsubscribe();

  Context& context_;
  LogId reader_log_;
  NodeId source_;
  std::map<NodeId, ReplicaState> replicas_;  // The active ones.
  LogIndex first_index_;                     // Of records_.
  // Invariant: consecutive, and each uncommitted record continues the uncommitted one before it.
  std::deque<pb::Record> records_;
  std::size_t committed_count_ = 0;
  std::size_t byte_count_ = 0;
  LogIndex limit_index_ = 0;
  std::optional<LogIndex> restart_index_;
  CommitTracker commit_tracker_;
  Position commit_;
  // When each requested index that has not been received became known as committed, oldest first.
  std::deque<std::pair<LogIndex, MonotonicTime>> due_times_;
  MonotonicTime progress_time_;  // Of the last committed record or rewind.
  MonotonicTime rewind_time_;
  MonotonicTime request_time_;
  MonotonicTime review_time_ = kDistantPast;
  int backoff_factor_ = 1;  // Doubles with each rewind, until they stop and the reader catches up.
  Timer timer_{context_.get_timers(), [this] { handle_timeout(); }};
};

}  // namespace vmesh::log
