#pragma once

// LiveEdge.history: what a rewind playlist says about the segments that have left the window. Its
// times come from the log's records, so a wrong clock can shorten it, but never make it go back.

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

// Adds the segment after the last one. It left the window at `unix_time_ms`.
void append_to_history(History& history, const pb::SegmentInfo& info, std::int64_t unix_time_ms);

// Removes the segments that left the window over `retention` before `unix_time_ms`, and the oldest
// ones beyond `retention` of media or the limits above.
void trim_history(History& history, Duration retention, std::int64_t unix_time_ms);

// Returns the number after the last segment that left the window before `time_us`, or 0 if none
// did.
[[nodiscard]] Sequence find_first_evicted_after(const History& history, std::int64_t time_us);

}  // namespace vmesh::log
