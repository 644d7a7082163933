#include "ingest/buffered_session.h"

#include "core/cause.h"
#include "core/merges.h"
#include "ingest/media_segmenter.h"
#include "log/sessions.h"

namespace vmesh::ingest {
namespace {

constexpr Duration kStartTimeout = 3s;
// A waiting publisher has this long to continue a session whose input has ended. One with the same
// bitstream, which may be late, has session_timeout.
constexpr Duration kHandoverTimeout = 1s;
// A late publisher that is silent for this long is not waited for.
constexpr Duration kLateSilenceTimeout = 3s;
// An offer delays the frames for a round trip, so frequent losses must not each cause one.
constexpr Duration kOfferInterval = 2s;
// `channel end` waits this long for buffered frames that the pacer delays.
constexpr Duration kEndTimeout = 2s;
// A waiting publisher keeps its frames for this long even if it must then be paused.
constexpr Duration kMinBufferDuration = 3s;
// Message delays make another publisher's connection appear up to this much newer than it is.
constexpr Duration kConnectTimeTolerance = 500ms;

using log::get_main_session_id;

// True if the segment in progress would end before any next frame, and a session's end would add no
// silence and no held picture to it.
bool is_segment_final(const pb::FrameState& state) {
  const pb::StreamPosition& position = state.stream_position();
  return state.media().is_segment_complete() && !state.media().awaits_picture() &&
         position.audio_end_pts() * codec::kTicksPerSecond >=
             position.frame_time() * position.audio_sample_rate();
}

// True if `tail` has an open main session that began after `earlier_tail`.
bool has_new_main_session(const pb::LogSummary& tail, const pb::LogSummary& earlier_tail) {
  const pb::FrameState& state = tail.state().frames();
  return state.open() && log::get_position(tail) > log::get_position(earlier_tail) &&
         get_main_session_id(state) != get_main_session_id(earlier_tail.state().frames());
}

Error create_ended_error() {
  return Error("session_closed", "an operator ended the broadcast with `vmesh channel end`");
}

}  // namespace

void BufferedSession::start_session(const pb::ChannelConfig& /*config*/) {
  contact_time_ = get_context().get_time();
  run_update();
}

void BufferedSession::handle_frame(std::string payload, std::int64_t unix_time_ms) {
  const std::int64_t previous_time = buffer_.get_position().frame_time();
  buffer_.add_frame(std::move(payload), get_context().get_time(), unix_time_ms);
  const FrameBuffer::Frame& frame = buffer_.get_frame(buffer_.get_end_index() - 1);
  const double step_s =
      static_cast<double>(frame.position.frame_time() - previous_time) / codec::kTicksPerSecond;
  // A timestamp jump must not delay a live stream.
  const Duration step = from_seconds(step_s > 0 && step_s <= kSegmentSeconds ? step_s : 0);
  input_pacer_.add_input(step, frame.payload.size(), frame.audio_packet_count);
  backlog_.handle_frame(step, frame.payload.size());
  if (takeover_) takeover_->handle_frame(get_context().get_time());
}

void BufferedSession::handle_message(const NodeId& source, const pb::Message& message) {
  if (message.log().has_tail_reply()) {
    const pb::TailReply& reply = message.log().tail_reply();
    backlog_.handle_reply(source, reply);
    if (!watcher_ || !watcher_->is_own_reply(reply)) return;
    if (watcher_->handle_reply(source, reply) && takeover_) {
      takeover_->handle_progress(watcher_->get_tail().state().frames(), get_context().get_time());
    }
    if (takeover_ && !reply.history().empty())
      takeover_->handle_history(reply, get_context().get_time());
  }
  FrameLogOwner::handle_message(source, message);
}

bool BufferedSession::has_input_ended() {
  return !get_client().is_open() || get_phase() == Phase::kEnded;
}

bool BufferedSession::is_closing() {
  const bool has_handed_over = handover_start_time_ && find_writer() == nullptr;
  return !is_finished() && log_session_ && !has_handed_over &&
         (has_input_ended() || is_end_announced() || backlog_.has_unread_input());
}

void BufferedSession::update_state() {
  if (get_phase() == Phase::kStarting && !get_client().is_open() && !log_session_) return finish();
  if (is_revoked() && !log_session_) return finish();
  if (get_channel_id() != 0) {
    if (find_writer() != nullptr) advance_writer(*find_writer());
    if (!is_finished() && find_writer() == nullptr) {
      if (awaits_closing_session_ && !has_closing_session_(get_channel_id())) {
        awaits_closing_session_ = false;
        watcher_.reset();  // Its replies precede that session's end or handover.
      }
      if (!watcher_) watcher_.emplace(get_context(), get_update_timer(), get_channel_id());
      advance_watch(*watcher_);
    }
    if (!is_finished()) check_timeouts();
  }
  pace_client();
  get_client().send_keepalive(get_update_timer());
}

void BufferedSession::pace_client() {
  if (get_client().is_paused()) {
    backlog_.handle_pause(buffer_.is_full() ||
                          input_pacer_.exceeds_lead(BacklogReporter::kMaxReadAhead));
  }
  // A session without a backlog ends within the round trips of a successor's claim.
  const log::Writer* writer = find_writer();
  const bool is_sent =
      writer != nullptr && log_session_ && has_input_ended() && !backlog_.has_unread_input() &&
      log_session_->get_next_index(writer->get_state().frames()) == buffer_.get_end_index();
  backlog_.report_backlog(get_channel_id(), is_closing() && !is_sent ? log_session_.value().id : 0,
                          /*is_writing=*/writer != nullptr);
  const bool accepts_frame =
      backlog_.is_reading_ahead()
          ? input_pacer_.accepts_lead(BacklogReporter::kMaxReadAhead)
          : input_pacer_.accepts_frame() && (!log_session_ || get_pacer().accepts_frame());
  get_client().set_paused(buffer_.is_full() || !accepts_frame);
}

void BufferedSession::check_timeouts() {
  const Duration session_timeout = get_context().get_settings().session_timeout;
  const Duration timeout = get_phase() == Phase::kStarting ? kStartTimeout : session_timeout;
  if (get_context().get_time() - contact_time_ >= timeout) {
    abort_session(Error("unavailable",
                        "this node had no quorum of replicas of channel {} for {:.0f} s",
                        get_hello().channel, to_seconds(timeout)));
  } else if (try_time_out()) {
    refuse(Error("session_closed", "the publisher sent no frame for {:.0f} s",
                 to_seconds(session_timeout)));
  }
}

void BufferedSession::close_session() {
  if (get_acknowledged_count() == buffer_.get_end_index()) {
    get_client().send_message(kEnd);
  } else {
    // Every backup ends like this, so it is not the channel's last_refusal.
    get_client().refuse(
        Error("frames_skipped",
              "only the first {} of {} frames are acknowledged, because this publisher waited as a "
              "backup of channel {}",
              get_acknowledged_count(), buffer_.get_end_index(), get_hello().channel),
        get_channel_id());
  }
  get_client().close();
  finish();
}

void BufferedSession::abort_session(const Error& error) {
  refuse(error);
  finish();
}

void BufferedSession::advance_writer(log::Writer& writer) {
  const bool is_stalled = writer.get_stall_duration() >= kCommitTimeout;
  if (is_stalled && writer.is_replica_full()) return abort_session(create_full_error());
  // The grant may have shown a log that this publisher cannot write.
  if (is_stalled || writer.has_ended() || !is_own_session(writer.get_state().frames())) {
    watcher_.reset();
    return release();
  }
  discard_unwanted_frames(writer.get_state().frames());
  append_frames(writer);
  if (has_input_ended()) writer.flush_batch();  // Another node may be about to claim the log.
  const pb::FrameState* committed = find_committed_state();
  if (committed == nullptr) return;
  answer_cue_requests(*committed);
  contact_time_ = get_context().get_time() - writer.get_stall_duration();
  if (get_phase() == Phase::kStarting) send_ready(0);
  if (stop_ended_broadcast(*committed)) refuse(create_ended_error());
  const std::uint64_t next_index = log_session_.value().get_next_index(*committed);
  if (committed->next_frame_index() > log_session_.value().first_frame_index) {
    if (!log_session_.value().follows_skipped_frames) acknowledge_frames(next_index);
    // If another publisher takes over, this one finds the next frame from the last picture.
    buffer_.discard_frames(next_index - 1);
  }
  const bool is_complete = next_index == invalid_frame_index_.value_or(buffer_.get_end_index());
  if (!committed->open()) {
    return has_input_ended() && is_complete
               ? close_session()
               : abort_session(Error("session_closed", "the replicas have ended the session"));
  }
  advance_drain(*committed);
  if (has_input_ended() && is_complete) return end_or_hand_over();
  if (must_offer_frame(log_session_.value().get_next_index(writer.get_state().frames())) &&
      !try_hand_over()) {
    declined_offer_time_ = get_context().get_time();
    handover_start_time_.reset();
    watcher_.reset();
    append_frames(writer);
  }
}

bool BufferedSession::must_offer_frame(std::uint64_t index) const {
  return index < invalid_frame_index_.value_or(buffer_.get_end_index()) &&
         buffer_.get_frame(index).reports_loss && index != log_session_.value().entry.frame_index &&
         !end_deadline_ && get_context().get_time() - declined_offer_time_ >= kOfferInterval;
}

void BufferedSession::discard_unwanted_frames(const pb::FrameState& state) {
  const MonotonicTime now = get_context().get_time();
  if (!end_deadline_ && log::must_end_broadcast(get_config(), state))
    end_deadline_ = now + kEndTimeout;
  if (is_revoked() || (end_deadline_ && now >= *end_deadline_)) {
    invalid_frame_index_ = log_session_.value().get_next_index(state);
  }
}

void BufferedSession::append_frames(const log::Writer& writer) {
  while (writer.has_capacity() && writer.get_state().frames().open() &&
         get_pacer().accepts_frame()) {
    const std::uint64_t index = log_session_.value().get_next_index(writer.get_state().frames());
    if (index >= invalid_frame_index_.value_or(buffer_.get_end_index()) || must_offer_frame(index))
      return;
    try {
      append_frame(create_payload(index), buffer_.get_frame(index).unix_time_ms);
    } catch (const Error& error) {
      invalid_frame_index_ = index;
      refuse(error);
    }
  }
}

std::string BufferedSession::create_payload(std::uint64_t index) const {
  const FrameBuffer::Frame& buffered = buffer_.get_frame(index);
  const LogSession& session = log_session_.value();
  const bool is_first = index == session.entry.frame_index;
  if (!session.entry.splicer && (!is_first || session.leading_signals.empty()))
    return buffered.payload;
  pb::MediaFrame frame = parse_media_frame(buffered.payload);
  if (is_first) {
    auto signals = session.leading_signals;
    signals.MergeFrom(frame.signals());
    frame.mutable_signals()->Swap(&signals);
    auto audio = session.leading_audio;
    audio.MergeFrom(frame.audio());
    frame.mutable_audio()->Swap(&audio);
  }
  if (session.entry.splicer) session.entry.splicer->rewrite_frame(frame, buffered.position);
  return frame.SerializeAsString();
}

// An ended session cannot be continued, so a waiting publisher gets the log while it is open.
// A key rotation or a suspension also refuses every waiting publisher.
void BufferedSession::end_or_hand_over() {
  log::Writer& writer = *find_writer();
  if (is_revoked() || !writer.get_state().frames().open() ||
      log::must_end_broadcast(get_config(), writer.get_state().frames()))
    return append_end();
  if (watcher_ && watcher_->has_same_bitstream() && is_segment_final(writer.get_state().frames())) {
    pb::Record record;
    *record.mutable_state() = writer.get_state();
    log::end_segment(*record.mutable_state()->mutable_frames());
    writer.append(std::move(record));
  }
  if (!try_hand_over()) append_end();
}

bool BufferedSession::try_hand_over() {
  log::Writer& writer = *find_writer();
  if (!watcher_) watcher_.emplace(get_context(), get_update_timer(), get_channel_id());
  watcher_->poll_replicas(/*is_waiting=*/false);
  if (!watcher_->has_quorum()) return true;
  if (!handover_start_time_) handover_start_time_ = get_context().get_time();
  if (!awaits_handover(*watcher_)) return false;
  if (writer.is_all_committed()) release();
  return true;
}

bool BufferedSession::awaits_handover(const TailWatcher& watcher) {
  if (!handover_start_time_) return false;
  const Duration elapsed = get_context().get_time() - *handover_start_time_;
  if (elapsed < kHandoverTimeout && has_input_ended()) return watcher.has_waiting_publisher();
  return elapsed < get_context().get_settings().session_timeout && watcher.has_same_bitstream();
}

void BufferedSession::advance_watch(TailWatcher& watcher) {
  const MonotonicTime now = get_context().get_time();
  const pb::FrameState& state = watcher.get_tail().state().frames();
  const std::optional<std::uint64_t> picture =
      takeover_ ? takeover_->find_last_picture(state) : std::nullopt;
  const bool expects_frames =
      takeover_ && (picture || takeover_->is_late()) &&
      now - get_frame_time() < (picture ? kHandoverTimeout : kLateSilenceTimeout);
  if (get_phase() == Phase::kStarting && get_hello().role == Role::kMain) {
    watcher.poll_as_successor();
  } else {
    watcher.poll_replicas(takeover_.has_value(),
                          expects_frames || (takeover_ && takeover_->can_continue(state)));
  }
  if (takeover_ && watcher.has_quorum()) {
    // Frames before the log's last picture may have audio that it lacks, or be uncommitted there.
    const std::uint64_t end_index =
        picture
            ? buffer_.find_arrival(buffer_.get_frame(*picture).arrival_time - kMinBufferDuration)
            : buffer_.get_end_index();
    buffer_.discard_old_frames(now, kMinBufferDuration,
                               get_context().get_settings().session_timeout, end_index);
  }
  if (const log::Candidate* candidate = find_candidate()) {
    if (candidate->get_session_end()) return abort_session(create_fenced_error());
    if (const auto error = find_overload_error(*candidate)) return abort_session(*error);
    const bool is_outdated =
        claimed_tail_ && log::get_position(watcher.get_tail()) > *claimed_tail_;
    if (candidate->is_requesting() || (candidate->is_probing() && !is_outdated)) return;
    release();
  }
  if (!watcher.has_quorum()) return;
  const std::uint32_t end_count = std::max(get_config().end_count(), state.broadcast().end_count());
  if (is_own_session(state) && state.open() && log::must_end_broadcast(get_config(), state) &&
      !is_session_open_at_merge(get_config(), watcher.get_tail().epoch(), state)) {
    // Replicas grant no claim now. The writer saves the buffer, and then ends the broadcast.
    claimed_tail_ = log::get_position(watcher.get_tail());
    acquire(std::nullopt);
  } else if (end_count_.value_or(end_count) < end_count) {
    abort_session(create_ended_error());
  } else if (is_own_session(state)) {
    if (!state.open() || !awaits_handover(watcher)) return claim_log(watcher.get_tail());
    contact_time_ = now;
  } else if (get_phase() == Phase::kStarting) {
    advance_start(watcher);
  } else if (get_hello().role == Role::kMain && get_main_session_id(state) != main_session_id_) {
    abort_session(create_fenced_error());
  } else {
    advance_wait(watcher);
  }
}

Error BufferedSession::create_fenced_error() const {
  return Error(
      "fenced",
      "a newer publisher of channel {} replaced this one; a second encoder needs role=backup",
      get_hello().channel);
}

void BufferedSession::advance_start(const TailWatcher& watcher) {
  const pb::FrameState& state = watcher.get_tail().state().frames();
  // This publisher begins the next broadcast. A main one's claim ends the wait for the last frames.
  const bool is_ending = log::must_end_broadcast(get_config(), state);
  if (is_ending && get_hello().role == Role::kBackup) {
    contact_time_ = get_context().get_time();
    return;
  }
  end_count_ = std::max(get_config().end_count(), state.broadcast().end_count());
  const bool is_backup_on_air =
      state.open() && state.takeover().is_backup() && !watcher.is_lease_vacant();
  const bool is_backup_due = state.open() && watcher.has_same_bitstream() &&
                             (watcher.is_lease_vacant() ||
                              watcher.is_silent_for(get_context().get_settings().lease_duration));
  if (get_hello().role == Role::kBackup || (!is_ending && (is_backup_on_air || is_backup_due))) {
    main_session_id_ = get_main_session_id(state);
    send_ready(0);
    return advance_wait(watcher);
  }
  // This HELLO has waited out an outage, during which the encoder may have connected elsewhere.
  if (state.open() && !is_ending &&
      watcher.has_connected_after(connect_time_ + kConnectTimeTolerance))
    return abort_session(create_fenced_error());
  // A claim would discard the last frames of the publisher's previous connection.
  awaits_closing_session_ = has_closing_session_(get_channel_id());
  if (!is_client_buffer_filling() &&
      (awaits_closing_session_ || (state.open() && watcher.has_backlog()))) {
    contact_time_ = get_context().get_time();
    return;
  }
  main_session_id_ = get_hello().session_id;
  claimed_tail_.reset();
  start_tail_ = watcher.get_tail();
  pb::SessionClaim claim;
  claim.set_session_id(get_hello().session_id);
  claim.set_attempt(get_hello().attempt + attempt_count_++);
  acquire(claim);
}

void BufferedSession::advance_wait(const TailWatcher& watcher) {
  const MonotonicTime now = get_context().get_time();
  const pb::FrameState& state = watcher.get_tail().state().frames();
  contact_time_ = now;
  log_session_.reset();
  handover_start_time_.reset();
  if (!takeover_) {
    takeover_.emplace(buffer_, get_acknowledged_count(), now).handle_progress(state, now);
    get_context().report({.name = "publisher_waiting", .log_id = {get_channel_id(), kFrameLog}});
  }
  if (get_context().is_draining()) return abort_session(create_draining_error());
  if (watcher.is_waiting_refused()) {
    return abort_session(Error("overloaded",
                               "publishers of channel {} already wait at too many nodes",
                               get_hello().channel));
  }
  // After END, the last frames are still saved if the log's publisher has failed.
  const bool has_unsaved_frames =
      get_phase() == Phase::kEnded && !is_revoked() && takeover_->can_continue(state);
  if (has_input_ended() && !has_unsaved_frames) return close_session();
  // A new session would discard the frames that a late publisher is about to deliver.
  if (state.open() && watcher.has_same_bitstream() && !takeover_->has_same_bitstream()) return;
  if (takeover_->should_take_over(state, watcher.is_lease_vacant())) claim_log(watcher.get_tail());
}

void BufferedSession::claim_log(const pb::LogSummary& tail) {
  claimed_tail_ = log::get_position(tail);
  pb::SessionClaim claim;
  claim.set_session_id(tail.state().frames().session_id());
  claim.mutable_max_tail()->set_epoch(tail.epoch());
  claim.mutable_max_tail()->set_index(tail.index());
  acquire(claim);
}

// The granted tail may be shorter than the watched one, so each decision is made again.
pb::Record BufferedSession::create_first_record(const log::Grant& grant) {
  pb::Record record = log::create_first_record(grant);
  const pb::FrameState& state = grant.tail.state().frames();
  pb::Cause cause = pb::CAUSE_TAIL_RECOVERY;
  if (takeover_) takeover_->align_streams(get_context().get_time());
  // A request without a claim is also granted after a merge, which ends the session.
  if (is_session_open_at_merge(get_config(), grant.tail.epoch(), state)) log_session_.reset();
  if (is_own_session(state)) {
    cause = pb::CAUSE_PUBLISHER_RESUMED;
  } else if (!claimed_tail_ && has_new_main_session(grant.tail, start_tail_)) {
    // Its publisher may have connected later. It resumes, and advance_start compares the two.
    contact_time_ = get_context().get_time();
  } else if (!claimed_tail_ && !log::find_session_end(grant.tail, get_hello().session_id)) {
    cause = pb::CAUSE_PUBLISH;
    log_session_ = {.id = get_hello().session_id};
    log::begin_session(record, get_hello().session_id, 1);
    pb::Takeover& takeover = *record.mutable_state()->mutable_frames()->mutable_takeover();
    takeover.set_main_session_id(main_session_id_);
    takeover.set_start_delay_ms((get_context().get_time() - connect_time_) / 1ms);
    start_pacing(record.state().frames(), /*is_retry=*/false);
  } else if (std::optional<Entry> entry = takeover_ ? takeover_->find_entry(state) : std::nullopt) {
    cause = pb::CAUSE_PUBLISHER_TAKEOVER;
    take_over(record, std::move(*entry));
  }
  record.mutable_epoch_start()->set_cause(get_cause_name(cause));
  if (cause != pb::CAUSE_TAIL_RECOVERY) takeover_.reset();
  watcher_.reset();
  return record;
}

void BufferedSession::take_over(pb::Record& first_record, Entry entry) {
  pb::FrameState& state = *first_record.mutable_state()->mutable_frames();
  const std::uint64_t main_session_id = get_main_session_id(state);
  LogSession& session = log_session_.emplace(
      LogSession{derive_session_id(get_context().generate_token()), std::move(entry)});
  if (const std::optional<Splicer>& splicer = session.entry.splicer) {
    log::continue_session(first_record, session.id);
    std::uint64_t index = session.entry.frame_index;
    while (index > buffer_.get_begin_index() &&
           splicer->has_new_audio(buffer_.get_frame(index - 1).position)) {
      --index;
    }
    for (; index < session.entry.frame_index; ++index) {
      session.leading_audio.MergeFrom(parse_media_frame(buffer_.get_frame(index).payload).audio());
    }
  } else {
    log::begin_session(first_record, session.id, 1);
  }
  session.leading_signals = buffer_.list_earlier_signals(session.entry.frame_index);
  session.first_frame_index = state.next_frame_index();
  session.follows_skipped_frames = session.entry.frame_index != get_acknowledged_count();
  state.mutable_takeover()->set_main_session_id(main_session_id);
  state.mutable_takeover()->set_first_frame_index(session.first_frame_index);
  state.mutable_takeover()->set_is_backup(get_hello().role == Role::kBackup);
  start_pacing(state, /*is_retry=*/false);
}

}  // namespace vmesh::ingest
