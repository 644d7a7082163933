#pragma once

#include <memory>

#include "codec/encoder.h"

namespace vmesh::codec {

// Throws Error if parameters.state is malformed. The synthetic encoder does not spend
// parameters.cpu_us_per_frame; its host does.
[[nodiscard]] std::unique_ptr<Encoder> create_encoder(const EncoderParameters& parameters);

}  // namespace vmesh::codec
