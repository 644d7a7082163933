#pragma once

#include <optional>

#include "ingest/tail_watcher.h"

namespace vmesh::ingest {

// A publisher that sends faster than real time can close while its last frames are still in the
// socket buffers: its backlog. Replicas then make a new main publisher, the successor, wait. For
// that time the node reads ahead of the pacer, until it reaches the close, or until the publisher
// has sent more than such buffers hold, or for longer than reading them takes, or has slowed to
// real time.
class BacklogReporter {
 public:
  static constexpr Duration kMaxReadAhead = 120s;  // Of media, beyond Pacer::kMaxLead.

  BacklogReporter(Context& context, Timer& timer) : context_(context), timer_(timer) {}

  void handle_frame(Duration duration, std::size_t byte_count);
  void handle_reply(const NodeId& source, const pb::TailReply& reply);
  // Call while the node does not read the connection. `is_at_limit` means that reading ahead cannot
  // continue either.
  void handle_pause(bool is_at_limit);
  // Reports a backlog of `session_id`, or none for 0. `is_writing` means that a quorum answers.
  void report_backlog(ChannelId channel_id, std::uint64_t session_id, bool is_writing);

  // True while frames may be unread.
  [[nodiscard]] bool has_unread_input() const;
  [[nodiscard]] bool is_reading_ahead() const { return has_successor_ && has_unread_input(); }

 private:
  Context& context_;
  Timer& timer_;                        // For watcher_.
  std::optional<TailWatcher> watcher_;  // Set while there is a backlog.
  MonotonicTime burst_end_time_ = kDistantPast;
  MonotonicTime retry_time_ = kDistantPast;  // After a publisher has proved to be connected.
  bool has_successor_ = false;
  MonotonicTime read_ahead_start_time_ = kDistantPast;  // Valid with has_successor_.
  std::size_t read_ahead_byte_count_ = 0;
};

}  // namespace vmesh::ingest
