#include "ingest/frame_log_owner.h"

#include <algorithm>

#include "core/cause.h"

namespace vmesh::ingest {
namespace {

constexpr Duration kAcquireTimeout = 1500ms;  // A broadcaster waits 2 s for READY.

}  // namespace

void FrameLogOwner::acquire(std::optional<pb::SessionClaim> claim, std::uint32_t fps) {
  candidate_.emplace(context_, LogId{channel_id_, kFrameLog}, std::move(claim), fps);
  candidate_->set_listener([this] { run_update(); });
  candidate_->probe_until(context_.get_time() + kAcquireTimeout);
}

void FrameLogOwner::handle_message(const NodeId& source, const pb::Message& message) {
  if (finished_) return;
  if (candidate_ && message.log().has_lease_reply()) {
    if (const std::optional<log::Grant> grant = candidate_->handle_reply(source, message)) {
      candidate_.reset();
      handle_grant(*grant);
      writer_.emplace(context_, LogId{channel_id_, kFrameLog}, *grant, create_first_record(*grant));
      writer_->set_listener([this] { run_update(); });
      move_policy_.emplace(context_, channel_id_, grant->move_penalty);
    }
  } else if (writer_ && message.log().has_append_reply()) {
    writer_->handle_append_reply(source, message);
  }
  run_update();
}

void FrameLogOwner::handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                                           const pb::Heartbeat::Lease& lease) {
  if (finished_ || !writer_) return;
  writer_->handle_heartbeat_reply(source, send_time, lease);
  move_policy_->handle_heartbeat_reply(source, lease);
  needs_single_frames_ = lease.needs_single_frames();
  is_ladder_idle_ = lease.is_ladder_idle();
}

void FrameLogOwner::request_update() {
  if (!finished_) update_timer_.schedule(context_.get_time());
}

void FrameLogOwner::run_update() {
  if (finished_) return;
  // With the slack, a session's frames and keepalives leave this timer no wakeup of its own.
  const Duration interval = context_.get_settings().heartbeat_interval;
  update_timer_.schedule(context_.get_time() + interval, writer_ ? interval : Duration::zero());
  update_state();
}

bool FrameLogOwner::try_leave_link(Duration input_lag) {
  if (writer_->is_quorum_full()) return false;  // Another link would be no faster.
  move_policy_->record_lag(std::max(input_lag, writer_->get_commit_lag()));
  if (writer_->has_ended() || !move_policy_->should_leave_link()) return false;
  move_policy_->raise_penalty();
  context_.report({.name = "lease_lost",
                   .log_id = {channel_id_, kFrameLog},
                   .epoch = writer_->get_epoch(),
                   .detail = get_cause_name(pb::CAUSE_DEGRADED_LINK)});
  writer_->release(pb::CAUSE_DEGRADED_LINK, {}, move_policy_->get_penalty());
  return true;
}

void FrameLogOwner::release() {
  if (candidate_) candidate_->withdraw();
  if (writer_) writer_->release(pb::CAUSE_RELEASED);
  candidate_.reset();
  writer_.reset();
  request_update();
}

void FrameLogOwner::finish() {
  if (writer_ && writer_->find_committed_state() != nullptr && !writer_->is_replica_full())
    uncommitted_tail_ = writer_->copy_uncommitted_tail();
  release();
  finished_ = true;
  if (finish_listener_) finish_listener_();
}

const log::Candidate* FrameLogOwner::find_candidate() const {
  return candidate_ ? &*candidate_ : nullptr;
}

log::Writer* FrameLogOwner::find_writer() { return writer_ ? &*writer_ : nullptr; }

}  // namespace vmesh::ingest
