#pragma once

#include "codec/encoder.h"
#include "encoding/transcode_worker.h"

namespace vmesh::codec {

// Returns an encoder that turns MediaFrame payloads into fMP4 segments. Audio and the source
// rendition's video are copied. Other video goes through `worker`.
//
// If the worker dies or hangs on a packet, a new one emits black pictures until a later keyframe,
// and the output carries a warning. Only a worker that fails without decoding is an Error, so no
// input can move a rendition from node to node.
[[nodiscard]] std::unique_ptr<Encoder> create_h264_encoder(
    const EncoderParameters& parameters,
    std::shared_ptr<TranscodeWorker> worker = std::make_shared<TranscodeWorker>());

}  // namespace vmesh::codec
