#pragma once

#include "codec/encoder.h"

namespace vmesh::codec {

[[nodiscard]] std::unique_ptr<Encoder> create_synthetic_encoder(
    const EncoderParameters& parameters);

}  // namespace vmesh::codec
