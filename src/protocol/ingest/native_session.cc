#include "ingest/native_session.h"

#include <utility>

#include "core/cause.h"
#include "ingest/media_segmenter.h"
#include "log/sessions.h"

namespace vmesh::ingest {
namespace {

// A resumed session has this long for its next frame, even if its timeout has passed.
constexpr Duration kResumeTimeout = 2s;
constexpr std::uint32_t kMaxExtendedResumeCount = 2;  // Later resumptions get no such time.
// A group that reaches either limit is committed although it is incomplete.
constexpr std::size_t kMaxPendingFrameCount = 64;
constexpr std::size_t kMaxPendingByteCount = 2 * kMaxFramePayloadSize;

bool awaits_next_frame(std::string_view payload) {
  try {
    return parse_media_frame(payload).awaits_next_frame();
  } catch (const Error&) {
    return false;  // append_frame throws it again, with the frame's index.
  }
}

// Returns the last known next_frame_index of `session_id`, if `channel recover` ended that session.
std::optional<std::uint64_t> find_archived_session_end(const pb::ChannelConfig& config,
                                                       std::uint64_t session_id) {
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    for (const pb::ClosedSession& session : archive.sessions()) {
      if (session.session_id() == session_id) return session.next_frame_index();
    }
  }
  return std::nullopt;
}

}  // namespace

void NativeSession::start_session(const pb::ChannelConfig& config) {
  if (const auto end = find_archived_session_end(config, get_hello().session_id))
    return refuse_closed(*end);
  if (!get_hello().previous_session_id) return claim_log(nullptr);
  start_time_ = get_context().get_time();
  advance_continuation(watcher_.emplace(get_context(), get_update_timer(), get_channel_id()));
}

void NativeSession::handle_message(const NodeId& source, const pb::Message& message) {
  if (message.log().has_tail_reply()) {
    if (!watcher_ || !watcher_->is_own_reply(message.log().tail_reply())) return;
    watcher_->handle_reply(source, message.log().tail_reply());
  }
  FrameLogOwner::handle_message(source, message);
}

// The claim of a new session would replace a publisher that has started since the timeout.
void NativeSession::advance_continuation(TailWatcher& watcher) {
  watcher.poll_replicas(/*is_waiting=*/false);
  if (!watcher.has_quorum()) {
    if (get_context().get_time() - start_time_ < kCommitTimeout) return;
    return refuse(Error("unavailable", "this node has no quorum of replicas of channel {}",
                        get_hello().channel));
  }
  const pb::FrameState& state = watcher.get_tail().state().frames();
  if (state.session_id() == get_hello().session_id) {
    claim_log(nullptr);  // An earlier attempt has begun the session.
  } else if (log::can_continue_session(get_config(), state,
                                       get_hello().previous_session_id.value())) {
    claim_log(&watcher.get_tail());
  } else {
    refuse_continuation();
  }
  watcher_.reset();
}

void NativeSession::refuse_continuation() {
  if (!get_hello().previous_session_id) {
    return refuse(Error("session_closed",
                        "the replicas do not know session_id={}, which has acknowledged_count={}; "
                        "start a new session",
                        get_hello().session_id, get_hello().acknowledged_count));
  }
  refuse(Error("session_closed",
               "session_id={} cannot be continued: it was replaced or ended, or timed out more "
               "than {:.0f} s ago",
               get_hello().previous_session_id.value(), to_seconds(log::kContinuationTimeout)));
}

void NativeSession::claim_log(const pb::LogSummary* max_tail) {
  pb::SessionClaim claim;
  claim.set_session_id(get_hello().session_id);
  claim.set_attempt(get_hello().attempt);
  if (max_tail != nullptr) {
    claim.mutable_max_tail()->set_epoch(max_tail->epoch());
    claim.mutable_max_tail()->set_index(max_tail->index());
  }
  acquire(claim, get_hello().fps);
}

pb::Record NativeSession::create_first_record(const log::Grant& grant) {
  pb::Record record = log::create_first_record(grant);
  record.mutable_epoch_start()->set_cause(get_cause_name(pb::CAUSE_PUBLISH));
  const pb::FrameState& state = grant.tail.state().frames();
  pb::FrameState& next_state = *record.mutable_state()->mutable_frames();
  session_end_ = log::find_session_end(grant.tail, get_hello().session_id);
  if (state.open() && state.session_id() == get_hello().session_id) {
    // A BufferedSession that began the session lacks this client's frames, and must not resume it.
    next_state.clear_takeover();
    next_state.clear_disconnect_cause();
    next_state.clear_refusal_code();
    next_state.set_resume_count(state.resume_count() + 1);
    next_state.set_is_unresumable(!get_hello().resumable);
    return record;
  }
  const std::optional<std::uint64_t> previous_id = get_hello().previous_session_id;
  const bool may_begin = previous_id ? log::can_continue_session(get_config(), state, *previous_id)
                                     : get_hello().acknowledged_count == 0;
  if (session_end_ || !may_begin) return record;
  if (previous_id && get_hello().codec == pb::CODEC_H264) {
    log::continue_session(record, get_hello().session_id);
  } else {
    log::begin_session(record, get_hello().session_id, std::max(get_hello().fps, 1U));
  }
  next_state.set_is_unresumable(!get_hello().resumable);
  return record;
}

void NativeSession::handle_frame(std::string payload, std::int64_t unix_time_ms) {
  const bool is_incomplete = get_hello().codec == pb::CODEC_H264 && awaits_next_frame(payload);
  pending_byte_count_ += payload.size();
  pending_frames_.push_back({std::move(payload), unix_time_ms});
  if (!is_incomplete || pending_frames_.size() == kMaxPendingFrameCount ||
      pending_byte_count_ >= kMaxPendingByteCount) {
    append_pending_frames();
  }
  frame_lag_ = compute_input_lag(*find_writer());
}

void NativeSession::append_pending_frames() {
  pending_byte_count_ = 0;
  for (PendingFrame& frame : std::exchange(pending_frames_, {}))
    append_frame(std::move(frame.payload), frame.unix_time_ms);
}

// No continuation follows END or `channel end`, so an incomplete group is saved too.
void NativeSession::end_stream() {
  try {
    append_pending_frames();
  } catch (const Error& error) {
    return refuse(error);
  }
  append_end();
}

void NativeSession::update_state() {
  if (get_client().is_open() && get_phase() == Phase::kStarting && watcher_)
    advance_continuation(*watcher_);
  if (get_client().is_open() && find_candidate() != nullptr) advance_acquisition(*find_candidate());
  if (get_client().is_open() && find_writer() != nullptr) {
    if (const pb::FrameState* committed = find_committed_state()) advance_stream(*committed);
  }
  if (find_writer() != nullptr) check_writer(*find_writer());
  if (!get_client().is_open() && find_writer() != nullptr) record_disconnect(*find_writer());
  if (!get_client().is_open() && (find_writer() == nullptr || find_writer()->is_all_committed()))
    finish();
  get_client().send_keepalive(get_update_timer());
}

void NativeSession::record_disconnect(log::Writer& writer) {
  const pb::FrameState& state = writer.get_state().frames();
  if (!state.open() || state.session_id() != get_hello().session_id || state.has_disconnect_cause())
    return;
  pb::Record record;
  *record.mutable_state() = writer.get_state();
  record.mutable_state()->mutable_frames()->set_disconnect_cause(get_end_cause());
  record.mutable_state()->mutable_frames()->set_refusal_code(get_refusal_code());
  writer.append(std::move(record));
}

void NativeSession::advance_acquisition(const log::Candidate& candidate) {
  if (const std::optional<std::uint64_t> end = candidate.get_session_end()) {
    refuse_closed(*end);
  } else if (const std::optional<Error> error = find_overload_error(candidate)) {
    refuse(*error);
  } else if (!candidate.is_probing()) {
    refuse(Error("unavailable", "no quorum of replicas granted channel {} to attempt={}: {}",
                 get_hello().channel, get_hello().attempt, candidate.describe_replies()));
  }
}

void NativeSession::advance_stream(const pb::FrameState& committed) {
  if (get_phase() == Phase::kStarting) return begin_stream(committed);
  acknowledge_frames(committed.next_frame_index());
  answer_cue_requests(committed);
  if (!committed.open()) {
    if (get_phase() == Phase::kStopped) return refuse_closed(committed.next_frame_index());
    get_client().send_message(kEnd);
    return get_client().close();
  }
  // A timeout inside a group of B-frames would misorder the transcoded pictures.
  const bool is_in_group = find_writer()->get_state().frames().media().awaits_picture();
  get_client().set_paused(!find_writer()->has_capacity() ||
                          !get_pacer().accepts_frame(is_in_group));
  advance_drain(committed);
  if (stop_ended_broadcast(committed) || get_phase() == Phase::kEnded) {
    end_stream();
  } else if (try_time_out(poll_session_expiry(find_writer()->get_state().frames()))) {
    pending_frames_.clear();
    append_end();
  }
}

bool NativeSession::poll_session_expiry(const pb::FrameState& state) {
  if (state.resume_count() == 0 || (state.resume_count() <= kMaxExtendedResumeCount &&
                                    get_context().get_time() - get_frame_time() < kResumeTimeout)) {
    return false;
  }
  if (!watcher_) watcher_.emplace(get_context(), get_update_timer(), get_channel_id());
  watcher_->poll_replicas(/*is_waiting=*/false);
  return watcher_->is_silent_for(get_context().get_settings().session_timeout);
}

void NativeSession::begin_stream(const pb::FrameState& committed) {
  if (session_end_) return refuse_closed(*session_end_);
  if (committed.session_id() != get_hello().session_id) return refuse_continuation();
  if (get_hello().codec == pb::CODEC_SYNTHETIC && committed.fps() != get_hello().fps) {
    return refuse(Error("bad_message", "HELLO field fps is {}, expected the session's fps={}",
                        get_hello().fps, committed.fps()));
  }
  // A new session's dates start at its first frame's arrival, so its backlog would move them ahead.
  start_pacing(committed,
               /*is_retry=*/get_hello().attempt > 1 && get_hello().codec == pb::CODEC_SYNTHETIC);
  send_ready(committed.next_frame_index());
  get_client().set_paused(!get_pacer().accepts_frame());
}

Duration NativeSession::compute_input_lag(const log::Writer& writer) const {
  if (get_phase() != Phase::kStreaming) return {};
  const Duration interval = Duration(1s) / std::max(writer.get_state().frames().fps(), 1U);
  return std::max(frame_lag_ + (get_context().get_time() - get_frame_time()) - interval, {});
}

void NativeSession::check_writer(const log::Writer& writer) {
  const log::Writer::Status status = writer.get_status();
  if (get_hello().resumable && try_leave_link(compute_input_lag(writer))) {
    refuse(Error("unavailable", "a degraded link of this node delays the frames of channel {}",
                 get_hello().channel));
  } else if (status == log::Writer::Status::kSuperseded) {
    refuse(Error("fenced", "a newer connection replaced epoch={} of channel {}", writer.get_epoch(),
                 get_hello().channel));
  } else if (status == log::Writer::Status::kExpired) {
    refuse(Error("unavailable", "this node lost its quorum of replicas of channel {}",
                 get_hello().channel));
  } else if (writer.get_stall_duration() < kCommitTimeout) {
    return;
  } else if (writer.is_replica_full()) {
    refuse(create_full_error());
  } else {
    refuse(Error("unavailable", "no frame of channel {} was committed for {:.0f} s",
                 get_hello().channel, to_seconds(kCommitTimeout)));
  }
  finish();
}

}  // namespace vmesh::ingest
