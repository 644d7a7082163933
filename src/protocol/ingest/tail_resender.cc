#include "ingest/tail_resender.h"

#include <algorithm>

#include "core/cause.h"
#include "core/merges.h"

namespace vmesh::ingest {

TailResender::TailResender(Context& context, ChannelId channel_id, Hello hello,
                           log::UncommittedTail tail)
    : FrameLogOwner(context),
      hello_(std::move(hello)),
      records_(std::move(tail.records)),
      first_indexes_{{tail.epoch, tail.first_index}},
      deadline_(context.get_time() + context.get_settings().session_timeout) {
  set_channel_id(channel_id);
  const pb::LogState state = records_.back().state();
  if (!state.frames().open() || state.frames().has_disconnect_cause()) return;
  // Replicas then expect no further frame, so `channel end` need not wait for the timeout.
  *records_.emplace_back().mutable_state() = state;
  records_.back().mutable_state()->mutable_frames()->set_disconnect_cause(
      pb::SessionEnd::CAUSE_INGEST_LOST);
}

void TailResender::handle_message(const NodeId& source, const pb::Message& message) {
  if (watcher_ && message.log().has_tail_reply())
    watcher_->handle_reply(source, message.log().tail_reply());
  FrameLogOwner::handle_message(source, message);
}

// After another writer's record, a client may have got READY, which voids its earlier frames.
bool TailResender::is_own_tail(const pb::LogSummary& tail) const {
  const pb::ChannelConfig& config = *get_context().get_directory().find_channel(get_channel_id());
  const auto entry = first_indexes_.find(tail.epoch());
  return entry != first_indexes_.end() && tail.index() + 1 >= entry->second &&
         !is_session_open_at_merge(config, tail.epoch(), tail.state().frames());
}

pb::Record TailResender::create_first_record(const log::Grant& grant) {
  if (is_own_tail(grant.tail)) {
    next_record_index_ = grant.tail.index() + 1 - first_indexes_.at(grant.tail.epoch());
    first_indexes_[grant.epoch] = grant.tail.index() + 2 - *next_record_index_;
  }
  pb::Record record = log::create_first_record(grant);
  record.mutable_epoch_start()->set_cause(get_cause_name(pb::CAUSE_TAIL_RECOVERY));
  return record;
}

void TailResender::advance_writer(log::Writer& writer) {
  const std::size_t first_index = std::exchange(next_record_index_, {}).value_or(records_.size());
  for (std::size_t index = first_index; index < records_.size(); ++index)
    writer.append(records_[index], MonotonicTime::max());
  writer.flush_batch();
  if (writer.is_all_committed()) return finish();
  if (writer.has_ended()) release();
}

void TailResender::update_state() {
  if (get_context().get_time() >= deadline_) return finish();
  if (log::Writer* writer = find_writer()) return advance_writer(*writer);
  if (const log::Candidate* candidate = find_candidate()) {
    if (candidate->is_probing() || candidate->is_requesting()) return;
    release();
  }
  if (!watcher_) watcher_.emplace(get_context(), get_update_timer(), get_channel_id());
  watcher_->poll_replicas(/*is_waiting=*/false);
  if (!watcher_->has_quorum()) return;
  if (!is_own_tail(watcher_->get_tail())) return finish();
  if (!watcher_->is_lease_vacant()) return;
  watcher_.reset();
  acquire(std::nullopt);  // Replicas grant no claim during `channel end`.
}

}  // namespace vmesh::ingest
