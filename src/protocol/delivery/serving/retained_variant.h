#pragma once

#include "delivery/serving/broadcast_reader.h"
#include "delivery/serving/playlist.h"

namespace vmesh::delivery {

struct RetainedVariant {
  Variant variant;
  bool is_offered = false;
};

// Describes the segments of `playlist` from `begin` to before `end` by their largest picture, which
// may differ from the live edge's.
[[nodiscard]] RetainedVariant describe_retained_variant(const RetainedBroadcast& broadcast,
                                                        const RetainedPlaylist& playlist,
                                                        Sequence begin, Sequence end);

}  // namespace vmesh::delivery
