#pragma once

// The playlist tags of ad breaks. See docs/cues.md.

#include <cstdint>
#include <string>

#include "core/ids.h"
#include "proto/segment.pb.h"

namespace vmesh::delivery {

// Returns the date as in EXT-X-PROGRAM-DATE-TIME.
[[nodiscard]] std::string format_date(std::int64_t unix_time_ms);

// Returns the EXT-X-DATERANGE tags that precede the segment `next` in a playlist that starts at
// `first`, if it omits the segments between the two: those of the omitted segments, and of the
// breaks that began before `first` and reach it.
[[nodiscard]] std::string format_earlier_ranges(const pb::LiveEdge& live_edge, Sequence first,
                                                Sequence next);

// Returns the tags of the segment `sequence`, whose date is `unix_time_ms`.
[[nodiscard]] std::string format_cue_tags(const pb::LiveEdge& live_edge, Sequence sequence,
                                          std::int64_t unix_time_ms);

}  // namespace vmesh::delivery
