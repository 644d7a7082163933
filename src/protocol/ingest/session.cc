#include "ingest/session.h"

#include <nlohmann/json.hpp>

#include "core/cause.h"
#include "core/channel.h"
#include "core/defects.h"
#include "ingest/authorization.h"
#include "ingest/media_segmenter.h"
#include "log/sessions.h"

namespace vmesh::ingest {
namespace {

constexpr Duration kKeepaliveInterval = 100ms;
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kDrainTimeout = 2500ms;  // Exceeds a segment.

Error create_draining_error() {
  return Error("unavailable", "this node is draining; connect to another node");
}

bool is_retryable(std::string_view code) {
  return code == "unavailable" || code == "overloaded" || code == "fenced";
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

Session::Session(Context& context, RefusalReporter& refusals, ConnectionId connection_id)
    : FrameLogOwner(context),
      refusals_(refusals),
      connection_id_(connection_id),
      send_time_(context.get_time()) {}

bool Session::handle_client_message(IngestMessage message) {
  if (!connected_) return false;
  try {
    if (phase_ == Phase::kAwaitingHello && message.type == kHello) {
      hello_ = parse_hello(message.body);
      if (get_context().is_draining()) throw create_draining_error();
      phase_ = Phase::kStarting;
      return true;
    }
    if (phase_ == Phase::kStreaming && message.type == kError) {
      refusals_.report_refusal(hello_.channel, parse_input_error(message.body));
    } else if (phase_ == Phase::kStreaming && message.type == kFrame) {
      append_frame(std::move(message.body), message.unix_time_ms);
    } else if (phase_ == Phase::kStreaming && message.type == kEnd && message.body.empty()) {
      append_end(Phase::kEnding);
    } else if (phase_ != Phase::kTimingOut &&
               (phase_ != Phase::kStarting || message.type != kFrame)) {
      const char* expected = phase_ == Phase::kAwaitingHello ? "HELLO"
                             : phase_ == Phase::kStreaming   ? "FRAME or an empty END"
                                                             : "none until the node answers";
      throw Error("bad_message", "message has type={} and a body of {} bytes, expected {}",
                  message.type, message.body.size(), expected);
    }
    advance();
  } catch (const Error& error) {
    refuse(error);
  }
  return false;
}

void Session::handle_resolution(Resolution resolution) {
  if (!connected_) return;
  const pb::ChannelConfig* config = get_context().get_directory().find_channel(hello_.channel);
  if (const std::optional<Error> refusal = find_refusal(hello_, resolution, config)) {
    refuse(*refusal);
  } else if (const auto end = find_archived_session_end(*config, hello_.session_id)) {
    refuse_closed(*end);
  } else {
    pb::SessionClaim claim;
    claim.set_session_id(hello_.session_id);
    claim.set_attempt(hello_.attempt);
    acquire(config->id(), claim);
  }
}

void Session::check_stream_key(const pb::ChannelConfig& config) {
  if (const auto refusal = find_refusal(hello_, Resolution::kFound, &config)) refuse(*refusal);
}

pb::Record Session::create_first_record(const log::Grant& grant) {
  pb::Record record = log::create_first_record(grant);
  record.mutable_epoch_start()->set_cause(get_cause_name(pb::CAUSE_PUBLISH));
  const pb::FrameState& state = grant.tail.state().frames();
  session_end_ = log::find_session_end(grant.tail, hello_.session_id);
  if (!session_end_ && !(state.open() && state.session_id() == hello_.session_id)) {
    log::begin_session(record, hello_.session_id, std::max(hello_.fps, 1U));
  }
  return record;
}

void Session::append_frame(std::string body, std::int64_t unix_time_ms) {
  if (body.size() < kFrameIndexSize || body.size() - kFrameIndexSize > kMaxFramePayloadSize) {
    throw Error("bad_message", "FRAME has a body of {} bytes, expected {} to {}", body.size(),
                kFrameIndexSize, kFrameIndexSize + kMaxFramePayloadSize);
  }
  log::Writer& writer = *find_writer();
  pb::Record record;
  pb::FrameState& state = *record.mutable_state()->mutable_frames() = writer.get_state().frames();
  if (decode_frame_index(body) != state.next_frame_index()) {
    throw Error("bad_message", "FRAME has frame_index={}, expected {}", decode_frame_index(body),
                state.next_frame_index());
  }
  body.erase(0, kFrameIndexSize);
  if (hello_.codec == pb::CODEC_SYNTHETIC) {
    add_synthetic_frame(state, body.size());
  } else {
    FrameStates states = add_media_frame(state, body, unix_time_ms);
    if (states.before) {
      pb::Record boundary;
      *boundary.mutable_state()->mutable_frames() = std::move(*states.before);
      writer.append(std::move(boundary));
    }
    state = std::move(states.after);
  }
  pacer_.value().add_frame(writer.get_state().frames(), state, body.size());
  record.mutable_frame()->set_payload(std::move(body));
  writer.append(std::move(record));
  frame_lag_ = compute_input_lag(writer);
  frame_time_ = get_context().get_time();
}

void Session::append_end(Phase phase) {
  pb::Record record;
  *record.mutable_state() = find_writer()->get_state();
  log::end_session(*record.mutable_state()->mutable_frames());
  find_writer()->append(std::move(record));
  phase_ = phase;
}

void Session::advance() {
  log::Writer* writer = find_writer();
  if (connected_ && find_candidate() != nullptr) advance_acquisition(*find_candidate());
  if (connected_ && writer != nullptr) advance_stream(*writer);
  if (writer != nullptr) check_writer(*writer);
  if (!connected_ && (writer == nullptr || writer->is_all_committed())) return finish();
  if (!connected_) return;
  if (get_context().get_time() - send_time_ >= kKeepaliveInterval) send(kKeepalive);
  get_context().request_tick(send_time_ + kKeepaliveInterval);
}

void Session::advance_acquisition(const log::Candidate& candidate) {
  if (const std::optional<std::uint64_t> end = candidate.get_session_end()) {
    refuse_closed(*end);
  } else if (!candidate.is_probing()) {
    refuse(Error("unavailable", "no quorum of replicas granted channel {} to attempt={}: {}",
                 hello_.channel, hello_.attempt, candidate.describe_replies()));
  }
}

void Session::advance_stream(log::Writer& writer) {
  if (writer.find_committed_state() == nullptr) return;
  const pb::FrameState& state = has_defect("early_acknowledgement")
                                    ? writer.get_state().frames()
                                    : writer.find_committed_state()->frames();
  if (phase_ == Phase::kStarting) return send_ready(state);
  if (state.next_frame_index() > acknowledged_count_) {
    acknowledged_count_ = state.next_frame_index();
    send(kAck, encode_frame_index(acknowledged_count_));
  }
  if (!state.open()) {
    if (phase_ == Phase::kTimingOut) return refuse_closed(acknowledged_count_);
    send(kEnd);
    return close();
  }
  if (phase_ == Phase::kStreaming &&
      get_context().get_time() - frame_time_ >= get_context().get_settings().session_timeout) {
    append_end(Phase::kTimingOut);
  }
  if (paused_ == (writer.has_capacity() && pacer_.value().accepts_frame())) {
    paused_ = !paused_;
    get_context().emit(PauseIngest{connection_id_, paused_});
  }
  advance_drain(state);
}

void Session::advance_drain(const pb::FrameState& state) {
  if (!get_context().is_draining() || phase_ != Phase::kStreaming) return drain_start_.reset();
  const MonotonicTime now = get_context().get_time();
  if (!drain_start_) drain_start_ = {state.next_sequence(), now};
  // The reconnection then delays only the first frames of a segment, which no viewer requests yet.
  if (state.next_sequence() > drain_start_->first || now - drain_start_->second >= kDrainTimeout) {
    refuse(create_draining_error());
  }
}

void Session::send_ready(const pb::FrameState& state) {
  if (session_end_) return refuse_closed(*session_end_);
  if (hello_.codec == pb::CODEC_SYNTHETIC && state.fps() != hello_.fps) {
    return refuse(Error("bad_message", "HELLO field fps is {}, expected the session's fps={}",
                        hello_.fps, state.fps()));
  }
  phase_ = Phase::kStreaming;
  pacer_.emplace(get_context(), state, /*is_retry=*/hello_.attempt > 1);
  acknowledged_count_ = state.next_frame_index();
  frame_time_ = get_context().get_time();
  send(kReady, encode_frame_index(acknowledged_count_));
}

Duration Session::compute_input_lag(const log::Writer& writer) const {
  if (phase_ != Phase::kStreaming) return {};
  const Duration interval = Duration(1s) / std::max(writer.get_state().frames().fps(), 1U);
  return std::max(frame_lag_ + (get_context().get_time() - frame_time_) - interval, {});
}

void Session::check_writer(log::Writer& writer) {
  const log::Writer::Status status = writer.get_status();
  if (hello_.resumable && try_leave_link(compute_input_lag(writer))) {
    refuse(Error("unavailable", "a degraded link of this node delays the frames of channel {}",
                 hello_.channel));
  } else if (status == log::Writer::Status::kSuperseded) {
    refuse(Error("fenced", "a newer connection replaced epoch={} of channel {}", writer.get_epoch(),
                 hello_.channel));
  } else if (status == log::Writer::Status::kExpired) {
    refuse(Error("unavailable", "this node lost its quorum of replicas of channel {}",
                 hello_.channel));
  } else if (writer.get_stall_duration() < kCommitTimeout) {
    return;
  } else if (writer.is_replica_full()) {
    refuse(Error("overloaded", "the replicas of channel {} have no disk space or memory for frames",
                 hello_.channel));
  } else {
    refuse(Error("unavailable", "no frame of channel {} was committed for {:.0f} s", hello_.channel,
                 to_seconds(kCommitTimeout)));
  }
  finish();
}

void Session::refuse_closed(std::uint64_t next_frame_index) {
  refuse(Error("session_closed", "session_id={} ended at next_frame_index={}", hello_.session_id,
               next_frame_index),
         next_frame_index);
}

void Session::refuse(const Error& error, std::optional<std::uint64_t> next_frame_index) {
  if (!connected_) return;
  nlohmann::json body = {{"code", error.get_code()},
                         {"message", error.get_message()},
                         {"retryable", is_retryable(error.get_code())}};
  if (next_frame_index) body["next_frame_index"] = *next_frame_index;
  send(kError, body.dump());
  close();
  if (!hello_.resumable || !is_retryable(error.get_code())) {
    refusals_.report_refusal(hello_.channel, error);
  }
  get_context().report(
      {.name = "ingest_refused", .log_id = {get_channel_id(), kFrameLog}, .detail = error.what()});
}

void Session::send(MessageType type, std::string body) {
  send_time_ = get_context().get_time();
  get_context().emit(SendIngest{connection_id_, type, std::move(body)});
}

void Session::close() {
  connected_ = false;
  get_context().emit(CloseIngest{connection_id_});
}

}  // namespace vmesh::ingest
