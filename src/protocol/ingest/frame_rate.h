#pragma once

#include <cstdint>

#include "proto/log.pb.h"

namespace vmesh::ingest {

// Updates state.fps for the frame with state.next_frame_index, which lasts `duration` ticks and
// follows its predecessor by `interval` ticks. Transcoders derive their load from it, so it is a
// mean over about half a second, on which timestamp jitter and bursts have little effect.
void update_frame_rate(pb::FrameState& state, std::int64_t interval, std::int64_t duration,
                       bool is_hold_frame);

}  // namespace vmesh::ingest
