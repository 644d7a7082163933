#include "ingest/frame_log_owner.h"

namespace vmesh::ingest {
namespace {

constexpr Duration kAcquireTimeout = 1500ms;  // A broadcaster waits 2 s for READY.

}  // namespace

void FrameLogOwner::acquire(ChannelId channel_id, std::optional<pb::SessionClaim> claim) {
  channel_id_ = channel_id;
  candidate_.emplace(context_, LogId{channel_id, kFrameLog}, std::move(claim));
  candidate_->probe_until(context_.get_time() + kAcquireTimeout);
}

void FrameLogOwner::handle_message(const NodeId& source, const pb::Message& message) {
  if (finished_) return;
  if (candidate_ && message.log().has_lease_reply()) {
    if (const std::optional<log::Grant> grant = candidate_->handle_reply(source, message)) {
      candidate_.reset();
      writer_.emplace(context_, LogId{channel_id_, kFrameLog}, *grant, create_first_record(*grant));
    }
  } else if (writer_ && message.log().has_append_reply()) {
    writer_->handle_append_reply(source, message);
  }
  advance();
}

void FrameLogOwner::handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                                           const pb::Heartbeat::Lease& lease) {
  if (!finished_ && writer_) writer_->handle_heartbeat_reply(source, send_time, lease);
}

void FrameLogOwner::handle_tick() {
  if (finished_) return;
  if (candidate_) candidate_->handle_tick();
  if (writer_) writer_->handle_tick();
  advance();
}

void FrameLogOwner::add_heartbeats(log::HeartbeatBatch& batch) {
  if (writer_) writer_->add_heartbeats(batch);
}

void FrameLogOwner::finish() {
  if (candidate_) candidate_->withdraw();
  if (writer_) writer_->release("released");
  finished_ = true;
}

const log::Candidate* FrameLogOwner::find_candidate() const {
  return candidate_ ? &*candidate_ : nullptr;
}

log::Writer* FrameLogOwner::find_writer() { return writer_ ? &*writer_ : nullptr; }

}  // namespace vmesh::ingest
