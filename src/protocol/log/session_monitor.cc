#include "log/session_monitor.h"

#include <algorithm>

#include "core/channel.h"
#include "core/merges.h"
#include "log/sessions.h"

namespace vmesh::log {
namespace {

// Leaves a broadcaster time to resume, which also commits the tail.
constexpr Duration kUncommittedTailDelay = 1s;
constexpr Duration kOrphanRankDelay = 300ms;

}  // namespace

void SessionMonitor::track_tail() {
  const RecordLog& frames = logs_[kFrameLog]->get_records();
  const pb::FrameState& state = frames.get_state(frames.get_tail().index).frames();
  const std::pair frame(state.session_id(), state.next_frame_index());
  if (logs_[kFrameLog]->get_lease().is_live()) vacant_peer_tail_.reset();
  // A frame that a quorum lacked when the lease expired was only delayed, as by a partition.
  // Frames up to the peer's tail are not: this replica was behind, and does not know their age.
  const Position previous_tail = std::exchange(tracked_tail_, frames.get_tail());
  const bool is_delayed = vacant_peer_tail_ && *vacant_peer_tail_ <= previous_tail;
  if (std::exchange(last_frame_, frame) != frame && !is_delayed) {
    last_frame_time_ = context_.get_time();
  }
  publishers_.track_tail(state, last_frame_time_);
}

void SessionMonitor::handle_peer_status(const pb::ReplicaStatus& status) {
  if (status.logs(kFrameLog).lease_live()) {
    vacant_peer_tail_.reset();  // This replica may only be cut off from the ingest node.
  } else if (status.active()) {
    vacant_peer_tail_ = get_position(status.logs(kFrameLog).tail());
  }
}

bool SessionMonitor::must_end_session() const {
  const RecordLog& frames = logs_[kFrameLog]->get_records();
  const Position tail = frames.get_tail();
  const pb::FrameState& state = frames.get_state(tail.index).frames();
  return is_session_open_at_merge(config_, tail.epoch, state) || must_end_broadcast(config_, state);
}

std::optional<OrphanedFrameLog> SessionMonitor::find_orphaned_frame_log() const {
  const ReplicaLog& log = *logs_[kFrameLog];
  if (log.get_lease().is_live()) return std::nullopt;
  const std::vector<NodeId> members = get_members(config_.membership());
  const auto rank = std::ranges::find(members, context_.get_node_id()) - members.begin();
  const MonotonicTime time = context_.get_time() - rank * kOrphanRankDelay;
  const RecordLog& frames = log.get_records();
  const pb::FrameState& state = frames.get_state(frames.get_tail().index).frames();
  const Duration overdue = time - last_frame_time_ - context_.get_settings().session_timeout;
  // `channel end` saves the frames of an ingest node that returns before another publisher starts.
  const bool awaits_frames = claimed_end_count_ < config_.end_count() &&
                             may_receive_frames(state) &&
                             !is_session_open_at_merge(config_, frames.get_tail().epoch, state);
  const bool session_expired =
      (must_end_session() && !awaits_frames) || (state.open() && overdue >= Duration::zero()) ||
      (state.timeout_epoch() != 0 && state.has_media() && overdue >= kContinuationTimeout);
  // A new epoch would reject the queued frames of a native client that does not resume.
  const bool awaits_appends = may_receive_frames(state) && !state.has_takeover();
  const bool uncommitted = !awaits_appends && frames.get_commit_index() < frames.get_tail().index &&
                           time - log.get_lease().get_vacancy_time() >= kUncommittedTailDelay;
  if (!session_expired && !uncommitted) return std::nullopt;
  return OrphanedFrameLog{config_.id(), frames.get_tail(), session_expired};
}

}  // namespace vmesh::log
