#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "proto/log.pb.h"

namespace vmesh::ingest {

// The frame log's states for one frame.
struct FrameStates {
  // Set if the segment in progress ends before the frame, with a record that has no body.
  std::optional<pb::FrameState> before;
  pb::FrameState after;
};

// In ticks on the channel's timeline.
struct FrameTiming {
  std::int64_t time = 0;
  std::int64_t composition_offset = 0;
  std::int64_t duration = 0;
  std::int64_t unix_time_offset_ms = 0;
  bool can_splice = false;  // A player can enter the input here.
};

// Runs once for each frame. Returns true if a segment must begin with it.
using SpliceCallback = std::function<bool(const pb::MediaFrame&, const FrameTiming&)>;

// Applies the checks that need no earlier frame. Throws Error("bad_message").
[[nodiscard]] pb::MediaFrame parse_media_frame(std::string_view payload);

// Validates `payload`, a serialized MediaFrame, and decides the segment boundaries around it. See
// src/base/source/README.md for the rules. `unix_time_ms`, the frame's arrival time, dates a new
// session and limits how far a gap advances the dates. Throws Error with code bad_message or
// gop_too_long.
[[nodiscard]] FrameStates add_media_frame(const pb::FrameState& state, std::string_view payload,
                                          std::int64_t unix_time_ms,
                                          const SpliceCallback& must_splice = {});

}  // namespace vmesh::ingest
