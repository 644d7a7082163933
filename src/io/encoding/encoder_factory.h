#pragma once

#include <memory>

#include "codec/encoder.h"
#include "encoding/transcode_worker.h"

namespace vmesh::codec {

// Throws Error if parameters.state is malformed. The synthetic encoder does not spend
// parameters.cpu_us_per_frame; its host does. Only H.264 encoders use `worker`.
[[nodiscard]] std::unique_ptr<Encoder> create_encoder(
    const EncoderParameters& parameters,
    std::shared_ptr<TranscodeWorker> worker = std::make_shared<TranscodeWorker>());

}  // namespace vmesh::codec
