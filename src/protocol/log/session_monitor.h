#pragma once

#include <optional>
#include <utility>

#include "log/publisher_registry.h"
#include "log/replica_log.h"

namespace vmesh::log {

// A frame log that a replica should acquire, because its ingest node is gone.
struct OrphanedFrameLog {
  ChannelId channel_id = 0;
  Position tail;
  bool session_expired = false;  // Otherwise only the tail needs committing.
};

// One replica's timing of the broadcaster's session. It decides when a replica must end the
// session, or commit its tail, in place of the ingest node.
class SessionMonitor {
 public:
  // The arguments outlive this object. `config` is always the replica's current one.
  SessionMonitor(const Context& context, const pb::ChannelConfig& config, const ReplicaLogs& logs,
                 PublisherRegistry& publishers)
      : context_(context), config_(config), logs_(logs), publishers_(publishers) {}

  // Call when the replica becomes active.
  void restart_timeout() { last_frame_time_ = context_.get_time(); }
  // Call after each change of the frame log, and at each tick.
  void track_tail();
  void handle_peer_status(const pb::ReplicaStatus& status);
  // A publisher with the current key has claimed the log.
  void record_claim() { claimed_end_count_ = config_.end_count(); }

  [[nodiscard]] Duration get_frame_age() const { return context_.get_time() - last_frame_time_; }
  // True if a merge or `channel end` requires an end that the log lacks.
  [[nodiscard]] bool must_end_session() const;
  [[nodiscard]] std::optional<OrphanedFrameLog> find_orphaned_frame_log() const;

 private:
  const Context& context_;
  const pb::ChannelConfig& config_;
  const ReplicaLogs& logs_;
  PublisherRegistry& publishers_;
  std::pair<std::uint64_t, std::uint64_t> last_frame_;  // Session and next_frame_index.
  MonotonicTime last_frame_time_;
  Position tracked_tail_;  // Of the frame log, at the last track_tail.
  // A peer's tail of the frame log, while the lease is vacant both there and here.
  std::optional<Position> vacant_peer_tail_;
  std::uint32_t claimed_end_count_ = 0;  // ChannelConfig.end_count at a new publisher's last claim.
};

}  // namespace vmesh::log
