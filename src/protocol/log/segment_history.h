#pragma once

// LiveEdge.history: what a rewind playlist says about the segments that have left the window. It
// depends on no clock, and so may begin with segments that expired during a pause of the broadcast.

#include <cstdint>

#include "core/ids.h"
#include "core/time.h"
#include "proto/segment.pb.h"

namespace vmesh::log {

using History = google::protobuf::RepeatedPtrField<pb::HistorySpan>;

// Bounds the text of a playlist to about 1.2 MB.
inline constexpr Duration kMaxHistoryDuration = std::chrono::hours(24);
// Every notice carries the history. A session of equal durations takes under 150 bytes, and each
// change of the duration 4 more.
inline constexpr std::size_t kMaxHistoryByteCount = 16384;

// Of LiveEdge.ended, which every notice carries too.
inline constexpr int kMaxEndedCount = 32;

// Adds the segment after the last one.
void append_to_history(History& history, const pb::SegmentInfo& info);

// Removes the segments below `floor`, and the oldest ones beyond `retention` of media or the limits
// above.
void trim_history(History& history, Duration retention, Sequence floor = 0);

}  // namespace vmesh::log
