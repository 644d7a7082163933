#pragma once

#include <cstdint>
#include <optional>

#include "proto/log.pb.h"

namespace vmesh::transcode {

// If the frame log's `record` ends a part, advances `position` and returns the part's duration.
// `elapsed_us` is the duration of the record's segment so far. The result depends only on the frame
// log, so every rendition and every owner cuts at the same frames.
//
// The duration is within the limits of HLS. If the frame times allow no such part, it is the
// nearest one, and the segment's later parts make up for the difference.
[[nodiscard]] std::optional<std::uint32_t> cut_part(pb::PartPosition& position,
                                                    const pb::Record& record,
                                                    std::uint32_t elapsed_us);

}  // namespace vmesh::transcode
