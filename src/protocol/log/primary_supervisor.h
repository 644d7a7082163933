#pragma once

#include "log/replica_log.h"

namespace vmesh::log {

// One replica's supervision of one rendition. It ends the lease of a primary that makes no
// progress, tells the first standby to fetch frames while the lease runs out, and then wakes the
// standbys in rank order. While the channel is off air, it leaves the lease vacant.
class PrimarySupervisor {
 public:
  PrimarySupervisor(ReplicaEnvironment& environment, ReplicaLog& log, const RecordLog& frames)
      : environment_(environment), context_(environment.context), log_(log), frames_(frames) {}

  // Requires an active replica.
  void handle_tick(const pb::ChannelConfig& config);
  // Call after each change of either log, or of its commit index.
  void check_progress();
  // Returns when handle_tick must run next, unless the lease or a log changes.
  [[nodiscard]] MonotonicTime get_deadline(const pb::ChannelConfig& config) const;
  // False once the session has ended, and all output for its frames is committed.
  [[nodiscard]] bool needs_primary(const pb::ChannelConfig& config) const;
  // For how long frames have kept committing since the rendition's log last consumed one. Time off
  // air or without a quorum does not count.
  [[nodiscard]] Duration get_stall_duration() const { return stall_duration_; }

 private:
  void announce_expiry(const NodeId& standby);
  void wake_standbys(const std::vector<NodeId>& standbys, MonotonicTime wake_time);
  void send_notice(const NodeId& standby, pb::LeaseReply notice);

  ReplicaEnvironment& environment_;
  Context& context_;
  ReplicaLog& log_;
  const RecordLog& frames_;
  LogIndex input_index_ = 0;
  LogIndex frame_commit_index_ = 0;
  MonotonicTime frame_commit_time_ = context_.get_time();
  Duration stall_duration_{};
  MonotonicTime idle_time_ = context_.get_time();  // When the primary last had nothing to do.
  bool is_idle_ = true;
  // When the frame log first had a record that the idle primary had not consumed.
  std::optional<MonotonicTime> input_time_;
  MonotonicTime stall_time_ = MonotonicTime::max();  // Unless the primary makes progress.
  MonotonicTime notice_time_ = kDistantPast;         // When the next vacancy notices are due.
  MonotonicTime announcement_time_ = kDistantPast;   // When the next expiry notice is due.
  std::optional<MonotonicTime> demand_time_;         // Since when needs_primary has been true.
  Duration peak_load_delay_{};  // Of the link to the primary, since its progress became late.
};

}  // namespace vmesh::log
