#pragma once

// How the frame log's state describes publishing sessions.

#include <cstdint>
#include <optional>

#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Replicas remember this many sessions of a channel. An older one counts as new.
inline constexpr int kRememberedSessionCount = 64;
// Replicas keep the last GOP of a session for this long after its timeout, for the decoders.
inline constexpr Duration kContinuationTimeout = 30s;

// Returns the final next_frame_index of `session_id`, if that session has ended in `summary`.
[[nodiscard]] std::optional<std::uint64_t> find_session_end(const pb::LogSummary& summary,
                                                            std::uint64_t session_id);

// Returns the id of the last session that began without a takeover.
[[nodiscard]] inline std::uint64_t get_main_session_id(const pb::FrameState& state) {
  return state.has_takeover() ? state.takeover().main_session_id() : state.session_id();
}

// Returns nothing unless a session is open, and has a frame.
[[nodiscard]] std::optional<pb::InputStatus> find_input_status(const pb::FrameState& state);

// Completes the segment in progress, if it has a frame.
void end_segment(pb::FrameState& state);

// Ends the open session, if any. Its partial GOP becomes a segment.
void end_session(pb::FrameState& state, pb::SessionEnd::Cause cause, std::int64_t unix_time_ms);

// True until a record with `state` has applied the last `channel end` request of `config`.
[[nodiscard]] bool must_end_broadcast(const pb::ChannelConfig& config, const pb::FrameState& state);

// True if an ingest node that is cut off from the replicas may hold the only copy of frames that
// follow `state`. They are in a BufferedSession, or else in a TailResender.
[[nodiscard]] bool may_receive_frames(const pb::FrameState& state);

// Applies that request, and ends the open session, if any.
void end_broadcast(const pb::ChannelConfig& config, pb::FrameState& state,
                   std::int64_t unix_time_ms);

// Call for each frame. The first after end_broadcast begins the next broadcast.
void begin_broadcast(pb::FrameState& state);

// True if `session_id` has timed out in `state`, and no other session, `channel end` or merge has
// followed.
[[nodiscard]] bool can_continue_session(const pb::ChannelConfig& config,
                                        const pb::FrameState& state, std::uint64_t session_id);

// Closes the id of the session of `first_record`, an epoch-start record. Its frame indexes and its
// segment continue under `session_id`.
void continue_session(pb::Record& first_record, std::uint64_t session_id);

// Ends the session of `first_record`, an epoch-start record, and opens `session_id`.
void begin_session(pb::Record& first_record, std::uint64_t session_id, std::uint32_t fps);

// Like end_session, in `epoch`, but the session can be continued. Its late audio would overlap
// final silence, so that is added only if the segment has no audio or the client has disconnected.
void time_out_session(pb::FrameState& state, pb::SessionEnd::Cause cause, std::int64_t unix_time_ms,
                      std::uint64_t epoch);

}  // namespace vmesh::log
