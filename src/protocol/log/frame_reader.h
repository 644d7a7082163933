#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "runtime/context.h"

namespace vmesh::log {

// Reads the committed records of a channel's frame log in order. One replica pushes them. All
// replicas report their commit index in heartbeat replies, and the reader moves to another one when
// its source falls behind those reports, or alone stops reporting.
class FrameReader {
 public:
  // `reader_log` is the rendition log that this node writes.
  FrameReader(Context& context, LogId reader_log, LogIndex next_index, NodeId source);

  void handle_reply(pb::ReadReply reply);
  void handle_commit_notice(const NodeId& replica, LogIndex commit_index);
  // Leaves a source that is impaired for the next active replica that is not.
  void handle_replica_state(const NodeId& replica, bool is_impaired);
  void handle_tick();
  void unsubscribe();

  [[nodiscard]] std::optional<pb::Record> pop_record();
  [[nodiscard]] std::size_t get_record_count() const { return records_.size(); }
  // Time since the next record to receive was both requested and reported as committed.
  [[nodiscard]] Duration get_lag() const;
  // If the replicas no longer hold the next record, returns the index of their live edge.
  [[nodiscard]] std::optional<LogIndex> get_restart_index() const { return restart_index_; }

 private:
  void switch_source(const NodeId& replica);
  void send_request(bool rewind);

  Context& context_;
  LogId reader_log_;
  NodeId source_;
  NodeId impaired_source_;
  LogIndex next_index_;  // The next record to receive.
  LogIndex limit_index_ = 0;
  std::deque<pb::Record> records_;
  std::size_t byte_count_ = 0;
  std::optional<LogIndex> restart_index_;
  // The first report of each commit index from next_index_ to limit_index_, oldest first.
  std::deque<std::pair<LogIndex, MonotonicTime>> commit_notices_;
  std::optional<MonotonicTime> behind_since_;
  std::optional<MonotonicTime> silent_since_;  // The first report since the source's last one.
  Duration switch_timeout_;
  MonotonicTime request_time_;
  Throttle rewind_throttle_;
  Throttle slow_source_throttle_;
};

}  // namespace vmesh::log
