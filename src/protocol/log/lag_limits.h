#pragma once

// The thresholds of the problems that `channel show` and the channel.degraded event share.

#include "core/ids.h"
#include "core/time.h"

namespace vmesh::log {

// An input that is at least this far behind real time is lagging.
inline constexpr Duration kMaxInputLag = 3s;
// A rendition that is more than this many segments behind the input is lagging.
inline constexpr Sequence kMaxSegmentLag = 1;

}  // namespace vmesh::log
