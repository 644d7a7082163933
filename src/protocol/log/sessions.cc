#include "log/sessions.h"

#include "core/merges.h"

namespace vmesh::log {
namespace {

// No picture and no audio can follow a session's last segment.
void end_last_segment(pb::FrameState& state) {
  end_segment(state);
  if (!state.has_media()) return;
  state.mutable_media()->clear_awaits_picture();
  state.mutable_media()->set_ends_audio(true);
}

}  // namespace

std::optional<std::uint64_t> find_session_end(const pb::LogSummary& summary,
                                              std::uint64_t session_id) {
  const pb::FrameState& state = summary.state().frames();
  if (state.fps() != 0 && state.session_id() == session_id) {
    return state.open() ? std::nullopt : std::optional(state.next_frame_index());
  }
  for (const pb::ClosedSession& session : summary.epoch_start().closed_sessions()) {
    if (session.session_id() == session_id) return session.next_frame_index();
  }
  return std::nullopt;
}

std::optional<pb::InputStatus> find_input_status(const pb::FrameState& state) {
  if (!state.open() || state.next_frame_index() == 0 || !state.has_input()) return std::nullopt;
  pb::InputStatus input = state.input();
  const pb::MediaConfig& config = state.media().config();
  if (!state.has_media() || config.has_video()) input.set_fps(static_cast<float>(state.fps()));
  input.set_width(config.video().width());
  input.set_height(config.video().height());
  return input;
}

void end_segment(pb::FrameState& state) {
  if (state.segment_frame_count() == 0) return;
  state.set_next_sequence(state.next_sequence() + 1);
  state.set_segment_frame_count(0);
  state.set_segment_byte_count(0);
  if (state.has_media()) state.mutable_media()->clear_is_segment_complete();
}

void end_session(pb::FrameState& state, pb::SessionEnd::Cause cause, std::int64_t unix_time_ms) {
  state.mutable_end()->set_cause(cause);
  state.mutable_end()->set_unix_time_ms(unix_time_ms);
  const bool is_broadcasters_cause =
      cause == pb::SessionEnd::CAUSE_ENDED || cause == pb::SessionEnd::CAUSE_DISCONNECTED;
  state.mutable_end()->set_refusal_code(is_broadcasters_cause ? state.refusal_code() : "");
  state.clear_refusal_code();
  end_last_segment(state);
  state.set_open(false);
  state.clear_disconnect_cause();
  state.clear_timeout_epoch();
}

bool must_end_broadcast(const pb::ChannelConfig& config, const pb::FrameState& state) {
  return state.broadcast().end_count() < config.end_count();
}

bool may_receive_frames(const pb::FrameState& state) {
  return state.open() &&
         (state.has_takeover() || (state.is_unresumable() && !state.has_disconnect_cause()));
}

void end_broadcast(const pb::ChannelConfig& config, pb::FrameState& state,
                   std::int64_t unix_time_ms) {
  end_session(state, pb::SessionEnd::CAUSE_OPERATOR, unix_time_ms);
  state.mutable_broadcast()->set_end_count(config.end_count());
  state.mutable_broadcast()->set_ended(true);
}

void begin_broadcast(pb::FrameState& state) {
  if (!state.broadcast().ended()) return;
  state.mutable_broadcast()->set_ended(false);
  state.mutable_broadcast()->set_number(state.broadcast().number() + 1);
  state.clear_cues();
  // Its playlists are new, so its dates need not follow the previous broadcast's.
  if (state.has_media()) state.mutable_media()->clear_unix_time_offset_ms();
}

void time_out_session(pb::FrameState& state, pb::SessionEnd::Cause cause, std::int64_t unix_time_ms,
                      std::uint64_t epoch) {
  // A client that closed its connection, and did not resume, has most likely exited.
  const bool adds_silence =
      cause == pb::SessionEnd::CAUSE_DISCONNECTED || cause == pb::SessionEnd::CAUSE_KEY_ROTATED ||
      cause == pb::SessionEnd::CAUSE_SUSPENDED || state.media().segment_audio_packet_count() == 0;
  end_session(state, cause, unix_time_ms);
  state.set_timeout_epoch(epoch);
  if (state.has_media()) state.mutable_media()->set_ends_audio(adds_silence);
}

bool can_continue_session(const pb::ChannelConfig& config, const pb::FrameState& state,
                          std::uint64_t session_id) {
  return state.session_id() == session_id && state.timeout_epoch() != 0 &&
         state.timeout_epoch() >= get_last_merge(config).epoch() &&
         !must_end_broadcast(config, state);
}

void continue_session(pb::Record& first_record, std::uint64_t session_id) {
  pb::FrameState& state = *first_record.mutable_state()->mutable_frames();
  if (state.fps() != 0) {
    auto& closed_sessions = *first_record.mutable_epoch_start()->mutable_closed_sessions();
    if (closed_sessions.size() >= kRememberedSessionCount) closed_sessions.DeleteSubrange(0, 1);
    pb::ClosedSession& closed = *closed_sessions.Add();
    closed.set_session_id(state.session_id());
    closed.set_next_frame_index(state.next_frame_index());
  }
  state.set_session_id(session_id);
  state.clear_takeover();
  state.clear_resume_count();
  state.clear_disconnect_cause();
  state.clear_refusal_code();
  state.clear_is_unresumable();
  state.clear_timeout_epoch();
  state.set_open(true);
  state.clear_end();
}

void begin_session(pb::Record& first_record, std::uint64_t session_id, std::uint32_t fps) {
  continue_session(first_record, session_id);
  pb::FrameState& state = *first_record.mutable_state()->mutable_frames();
  end_last_segment(state);
  if (state.next_frame_index() > 0) {
    state.set_discontinuity_sequence(state.discontinuity_sequence() + 1);
  }
  state.clear_stream_position();
  state.set_fps(fps);
  state.set_next_frame_index(0);
}

}  // namespace vmesh::log
