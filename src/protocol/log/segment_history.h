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

// Of LiveEdge.ended, which every notice carries.
inline constexpr int kMaxEndedCount = 32;

// True if `span` has the format of the span before it.
[[nodiscard]] inline bool repeats_config(const pb::HistorySpan& span) {
  return span.has_config() && span.config().ByteSizeLong() == 0;
}

// Returns 0 for a synthetic segment before its broadcast's first cue.
[[nodiscard]] inline std::int64_t get_unix_time_ms(const pb::SegmentInfo& info) {
  return info.has_media() ? info.media().unix_time_ms() : info.unix_time_ms();
}

[[nodiscard]] inline bool has_date(const pb::HistorySpan& span) {
  return span.has_config() || span.date_us() != 0;
}

// Adds the segment after the last one.
void append_to_history(History& history, const pb::SegmentInfo& info);

// Removes the segments below `floor`, and the oldest ones beyond `retention` of media or a limit
// on the size.
void trim_history(History& history, Duration retention, Sequence floor = 0);

}  // namespace vmesh::log
