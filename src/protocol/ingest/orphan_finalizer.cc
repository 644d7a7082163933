#include "ingest/orphan_finalizer.h"

#include "core/cause.h"
#include "core/merges.h"
#include "log/sessions.h"

namespace vmesh::ingest {
namespace {

constexpr Duration kCommitTimeout = 2s;

}  // namespace

OrphanFinalizer::OrphanFinalizer(Context& context, const log::OrphanedFrameLog& orphan)
    : FrameLogOwner(context), orphan_(orphan) {
  set_channel_id(orphan.channel_id);
  acquire(std::nullopt);
}

pb::Record OrphanFinalizer::create_first_record(const log::Grant& grant) {
  pb::Record record = log::create_first_record(grant);
  const pb::ChannelConfig& config = *get_context().get_directory().find_channel(get_channel_id());
  // Another tail means that the broadcaster has resumed since, or that this replica was behind.
  const bool is_expired = orphan_.session_expired && log::get_position(grant.tail) == orphan_.tail;
  const bool is_merged =
      is_session_open_at_merge(config, grant.tail.epoch(), grant.tail.state().frames());
  const bool ends_session = is_expired || is_merged;
  pb::FrameState& state = *record.mutable_state()->mutable_frames();
  if (log::must_end_broadcast(config, state) && (ends_session || !log::may_receive_frames(state))) {
    log::end_broadcast(config, state, get_context().get_unix_time_ms());
    record.mutable_epoch_start()->set_cause(get_cause_name(pb::CAUSE_CHANNEL_ENDED));
    return record;
  }
  if (ends_session && state.open()) {
    const pb::SessionEnd::Cause cause =
        state.has_disconnect_cause() ? state.disconnect_cause() : pb::SessionEnd::CAUSE_INGEST_LOST;
    if (is_merged || state.has_takeover()) {
      log::end_session(state, cause, get_context().get_unix_time_ms());
    } else {
      log::time_out_session(state, cause, get_context().get_unix_time_ms(), grant.epoch);
    }
  } else if (ends_session) {
    state.clear_timeout_epoch();  // After log::kContinuationTimeout.
  }
  record.mutable_epoch_start()->set_cause(
      get_cause_name(ends_session ? pb::CAUSE_SESSION_TIMEOUT : pb::CAUSE_TAIL_RECOVERY));
  return record;
}

void OrphanFinalizer::update_state() {
  const log::Writer* writer = find_writer();
  if (writer == nullptr
          ? !find_candidate()->is_probing()
          : writer->is_all_committed() || writer->get_stall_duration() >= kCommitTimeout ||
                writer->get_status() != log::Writer::Status::kLeading) {
    finish();
  }
}

}  // namespace vmesh::ingest
