#pragma once

// LiveEdge.ad_breaks: the breaks that a playlist of the rendition can list.

#include "proto/segment.pb.h"

namespace vmesh::log {

// Adds or updates the breaks of the segment in progress.
void add_breaks(pb::LiveEdge& live_edge, const pb::SegmentCues& cues);

// Removes the breaks that precede the history. If the others exceed a limit on their size, the
// oldest go too, and the history with them.
void trim_breaks(pb::LiveEdge& live_edge);

}  // namespace vmesh::log
