#include "ingest/session.h"

#include "core/channel.h"
#include "core/defects.h"
#include "ingest/authorization.h"
#include "ingest/media_segmenter.h"
#include "log/batch_schedule.h"
#include "log/sessions.h"

namespace vmesh::ingest {
namespace {

constexpr Duration kDrainTimeout = 2500ms;  // Exceeds a segment.
// Of a client that resends nothing, and so loses its last batch with this node.
constexpr Duration kMaxUnresumableBatchDuration = 200ms;
// A batch waits for late frames for this fraction of the time from its end to the segment's.
constexpr int kJitterDivisor = 16;

void add_synthetic_frame(pb::FrameState& state, std::size_t size) {
  state.set_segment_byte_count(state.segment_byte_count() + size);
  if (state.segment_byte_count() > kMaxGopSize) {
    throw Error("bad_message", "the GOP reaches {} bytes at frame_index={}, expected at most {}",
                state.segment_byte_count(), state.next_frame_index(), kMaxGopSize);
  }
  state.set_next_frame_index(state.next_frame_index() + 1);
  state.set_segment_frame_count(state.segment_frame_count() + 1);
  if (state.segment_frame_count() == kSegmentSeconds * state.fps()) log::end_segment(state);
}

}  // namespace

Error create_draining_error() {
  return Error("unavailable", "this node is draining; connect to another node");
}

void Session::handle_client_message(IngestMessage message) {
  if (!client_.is_open()) return;
  const bool is_streaming = phase_ == Phase::kStreaming;
  try {
    if (is_streaming && message.type == kFrame) {
      parse_frame(std::move(message));
    } else if (is_streaming && message.type == kEnd &&
               (message.body.empty() ||
                (hello_.role != Role::kNone && message.body == kImpliedEndBody))) {
      is_end_implied_ = !message.body.empty();
      phase_ = Phase::kEnded;
    } else if (message.type == kKeepalive && !message.body.empty() && hello_.role != Role::kNone) {
      is_client_buffer_filling_ = true;  // In any phase, since it may have crossed READY.
    } else if (is_streaming && message.type == kKeepalive && hello_.role != Role::kNone) {
      is_end_announced_ = true;
    } else if (is_streaming && message.type == kError) {
      const Error error = parse_input_error(message.body);
      refusals_.report_refusal(hello_.channel, error);
      refusal_code_ = is_valid_name(error.get_code()) ? error.get_code() : "bad_message";
    } else if (phase_ != Phase::kStopped &&
               (phase_ != Phase::kStarting || message.type != kFrame)) {
      throw Error("bad_message", "message has type={} and a body of {} bytes, expected {}",
                  message.type, message.body.size(),
                  is_streaming ? "FRAME or an empty END" : "none until the node answers");
    }
    run_update();
  } catch (const Error& error) {
    refuse(error);
  }
}

void Session::parse_frame(IngestMessage message) {
  std::string& body = message.body;
  if (body.size() < kFrameIndexSize || body.size() - kFrameIndexSize > kMaxFramePayloadSize) {
    throw Error("bad_message", "FRAME has a body of {} bytes, expected {} to {}", body.size(),
                kFrameIndexSize, kFrameIndexSize + kMaxFramePayloadSize);
  }
  if (decode_frame_index(body) != received_count_) {
    throw Error("bad_message", "FRAME has frame_index={}, expected {}", decode_frame_index(body),
                received_count_);
  }
  body.erase(0, kFrameIndexSize);
  handle_frame(std::move(body), message.unix_time_ms);
  ++received_count_;
  frame_time_ = get_context().get_time();
}

void Session::handle_resolution(Resolution resolution) {
  if (!client_.is_open()) return;
  const pb::ChannelConfig* config = get_context().get_directory().find_channel(hello_.channel);
  if (const std::optional<Error> refusal = find_refusal(hello_, resolution, config))
    return refuse(*refusal);
  set_channel_id(config->id());
  start_session(*config);
  request_update();
}

void Session::handle_disconnect() {
  client_.handle_disconnect();
  request_update();
}

void Session::handle_grant(const log::Grant& grant) {
  cues_.emplace(get_context(), get_channel_id(), grant.tail.cue_ids());
}

void Session::handle_cue_request(const NodeId& source, const pb::CueRequest& request) {
  if (find_writer() != nullptr) cues_.value().queue_request(source, request);
}

void Session::check_stream_key(const pb::ChannelConfig& config) {
  if (const auto refusal = find_refusal(hello_, Resolution::kFound, &config)) {
    revocation_cause_ = has_credentials(hello_, config) ? pb::SessionEnd::CAUSE_SUSPENDED
                                                        : pb::SessionEnd::CAUSE_KEY_ROTATED;
    refuse(*refusal);
  }
}

void Session::append_frame(std::string payload, std::int64_t unix_time_ms) {
  log::Writer& writer = *find_writer();
  pb::Record record;
  pb::FrameState& state = *record.mutable_state()->mutable_frames() = writer.get_state().frames();
  log::begin_broadcast(state);
  state.clear_resume_count();
  CueStep cue_step = cues_.value().create_step(state);
  bool begins_segment = state.segment_frame_count() == 0;
  if (hello_.codec == pb::CODEC_SYNTHETIC) {
    cue_step.begin_synthetic_frame(get_context().get_unix_time_ms());
    add_synthetic_frame(state, payload.size());
  } else {
    FrameStates states = add_media_frame(state, payload, unix_time_ms,
                                         std::bind_front(&CueStep::begin_media_frame, &cue_step));
    if (states.before) {
      begins_segment = true;
      pb::Record boundary;
      *boundary.mutable_state()->mutable_frames() = std::move(*states.before);
      writer.append(std::move(boundary));
    }
    state = std::move(states.after);
  }
  const bool has_cue_request = cues_.value().finish_step(cue_step, begins_segment, record);
  get_pacer().add_frame(writer.get_state().frames(), state, payload.size());
  input_meter_.add_frame(get_context(), writer.get_state().frames(), state, payload.size());
  record.mutable_frame()->set_payload(std::move(payload));
  const MonotonicTime now = get_context().get_time();
  const Duration interval = Duration(1s) / std::max(state.fps(), 1U);
  const Duration max_delay = get_batch_delay(writer.get_state().frames(), state);
  // `vmesh publish` sends a group of B-frames at once, and an outage should not split it.
  const bool is_in_group = hello_.role == Role::kNone && state.media().awaits_picture();
  writer.append(std::move(record), now + max_delay, is_in_group ? now : now + interval);
  if (has_cue_request) writer.flush_batch();
}

Duration Session::get_batch_delay(const pb::FrameState& previous,
                                  const pb::FrameState& state) const {
  const Settings& settings = get_context().get_settings();
  const Duration interval = Duration(1s) / std::max(state.fps(), 1U);
  const log::BatchSchedule schedule(get_config(), state.fps(), settings.chunk_duration,
                                    is_ladder_idle());
  Duration max_duration =
      std::min(settings.frame_batch_duration, schedule.get_max_piece_duration());
  if (!hello_.resumable || hello_.role != Role::kNone)
    max_duration = std::min(max_duration, kMaxUnresumableBatchDuration);
  const std::int64_t max_frame_count = max_duration * state.fps() / 1s;
  const Duration end = log::get_segment_duration(state, state.segment_frame_count());
  const Duration remaining = std::chrono::seconds(kSegmentSeconds) - end;
  if (max_frame_count <= 1 || state.segment_frame_count() == 0 || remaining < interval / 2 ||
      get_config().low_latency() || needs_single_frames()) {
    return {};
  }
  const Duration start = state.segment_frame_count() == 1
                             ? Duration::zero()
                             : log::get_segment_duration(previous, previous.segment_frame_count());
  // Shorter batches subdivide those of the schedule, so that no chunk waits for a frame.
  const Duration wait = schedule.count_remaining_frames(start, end) % max_frame_count * interval;
  // Half an interval separates the deadline from the expected arrivals.
  if (wait == Duration::zero()) return interval / 2;
  return wait + interval / 2 + std::max(remaining - wait, {}) / kJitterDivisor;
}

pb::SessionEnd::Cause Session::get_end_cause() const {
  if (phase_ == Phase::kEnded)
    return is_end_implied_ ? pb::SessionEnd::CAUSE_DISCONNECTED : pb::SessionEnd::CAUSE_ENDED;
  if (phase_ == Phase::kStopped) return pb::SessionEnd::CAUSE_SILENT;
  if (revocation_cause_) return *revocation_cause_;
  return get_context().is_draining() ? pb::SessionEnd::CAUSE_INGEST_LOST
                                     : pb::SessionEnd::CAUSE_DISCONNECTED;
}

void Session::append_end() {
  if (!find_writer()->get_state().frames().open()) return;
  pb::Record record;
  *record.mutable_state() = find_writer()->get_state();
  pb::FrameState& state = *record.mutable_state()->mutable_frames();
  state.set_refusal_code(refusal_code_);
  if (log::must_end_broadcast(get_config(), state)) {
    log::end_broadcast(get_config(), state, get_context().get_unix_time_ms());
  } else if (phase_ == Phase::kStopped && hello_.role == Role::kNone) {
    log::time_out_session(state, get_end_cause(), get_context().get_unix_time_ms(),
                          find_writer()->get_epoch());
  } else {
    log::end_session(state, get_end_cause(), get_context().get_unix_time_ms());
  }
  find_writer()->append(std::move(record));
}

const pb::FrameState* Session::find_committed_state() {
  const log::Writer& writer = *find_writer();
  if (writer.find_committed_state() == nullptr) return nullptr;
  return has_defect("early_acknowledgement") ? &writer.get_state().frames()
                                             : &writer.find_committed_state()->frames();
}

void Session::send_ready(std::uint64_t next_frame_index) {
  phase_ = Phase::kStreaming;
  received_count_ = acknowledged_count_ = next_frame_index;
  frame_time_ = get_context().get_time();
  client_.send_message(kReady, encode_frame_index(next_frame_index));
}

void Session::acknowledge_frames(std::uint64_t next_frame_index) {
  if (next_frame_index <= acknowledged_count_) return;
  acknowledged_count_ = next_frame_index;
  client_.send_message(kAck, encode_frame_index(next_frame_index));
}

bool Session::try_time_out(bool is_expired) {
  const MonotonicTime now = get_context().get_time();
  if (client_.is_paused()) pause_time_ = now;
  is_expired |=
      now - std::max(frame_time_, pause_time_) >= get_context().get_settings().session_timeout;
  if (phase_ != Phase::kStreaming || !is_expired) return false;
  phase_ = Phase::kStopped;
  return true;
}

bool Session::stop_ended_broadcast(const pb::FrameState& state) {
  if (!log::must_end_broadcast(get_config(), state)) return false;
  if (phase_ == Phase::kStreaming) phase_ = Phase::kStopped;
  return true;
}

const pb::ChannelConfig& Session::get_config() const {
  return *get_context().get_directory().find_channel(get_channel_id());
}

void Session::advance_drain(const pb::FrameState& committed) {
  if (!get_context().is_draining() || phase_ != Phase::kStreaming) return drain_start_.reset();
  const MonotonicTime now = get_context().get_time();
  if (!drain_start_) drain_start_ = {committed.next_sequence(), now};
  // The reconnection then delays only the first frames of a segment, which no viewer requests yet.
  if (committed.next_sequence() > drain_start_->first ||
      now - drain_start_->second >= kDrainTimeout) {
    refuse(create_draining_error());
  }
}

Error Session::create_full_error() const {
  return Error("overloaded", "the replicas of channel {} have no disk space or memory for frames",
               hello_.channel);
}

std::optional<Error> Session::find_overload_error(const log::Candidate& candidate) const {
  if (!candidate.is_probing() && candidate.is_quorum_full()) return create_full_error();
  if (candidate.is_requesting() || !candidate.is_refused(pb::LeaseReply::RESULT_SATURATED))
    return std::nullopt;
  return Error("overloaded",
               "this node, or the replicas or transcoders of channel {}, have no CPU time for a "
               "new broadcast; retry later",
               hello_.channel);
}

void Session::refuse_closed(std::uint64_t next_frame_index) {
  refuse(Error("session_closed", "session_id={} ended at next_frame_index={}", hello_.session_id,
               next_frame_index),
         next_frame_index);
}

void Session::refuse(const Error& error, std::optional<std::uint64_t> next_frame_index) {
  if (client_.is_open() && (!hello_.resumable || !is_retryable(error))) {
    refusals_.report_refusal(hello_.channel, error);
  }
  if (client_.is_open() && !is_retryable(error)) refusal_code_ = error.get_code();
  if (client_.is_open()) request_update();
  client_.refuse(error, get_channel_id(), next_frame_index);
}

}  // namespace vmesh::ingest
