#pragma once

// What the source rendition learns about the bitrate of a session, for BANDWIDTH.

#include "proto/transcode.pb.h"

namespace vmesh::codec {

// Call for each frame, before its samples are added to `state`.
void read_declared_bitrate(const pb::MediaState& media, const pb::MediaFrame& frame,
                           pb::H264State& state);

// Call at the end of each fragment, whose samples are in `state`.
void measure_input_bitrate(const pb::MediaState& media, bool ends_segment, pb::H264State& state);

}  // namespace vmesh::codec
