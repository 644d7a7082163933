#pragma once

// Selects the segment from which a thumbnail is made. It is a function of the live edges.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/ids.h"
#include "core/time.h"
#include "proto/segment.pb.h"

namespace vmesh::delivery {

inline constexpr int kMaxThumbnailSize = 640;  // Of the longer side, in pixels.
inline constexpr Duration kMaxSelectedAge = 5s;

// What a node knows of the age of segments.
struct AgeEvidence {
  MonotonicTime now;
  std::int64_t unix_time_ms = 0;  // At `now`.
  // Segment `next_sequence` was saved after `barrier_time`, so the later ones began after it.
  Sequence next_sequence = 0;
  MonotonicTime barrier_time = kDistantPast;
};

struct PictureSelection {
  LogNumber number = kSourceLog;
  // The newest segment, and then the earlier ones that could have its keyframe, newest first.
  std::vector<pb::SegmentInfo> segments;
  MonotonicTime picture_time;  // The picture is no older.
  int width = 0;               // Of the thumbnail, which has the shape of the input.
  int height = 0;
};

// `live_edges` has one entry for each rendition, from the source on. Returns nullopt unless one has
// a segment with video that began at most kMaxSelectedAge ago. It prefers a segment that starts
// with a keyframe, then one that needs no enlarging, and then the smallest picture.
[[nodiscard]] std::optional<PictureSelection> select_picture(
    std::span<const pb::LiveEdge* const> live_edges, const AgeEvidence& evidence);

}  // namespace vmesh::delivery
