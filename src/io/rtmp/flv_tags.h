#pragma once

#include "rtmp/chunk_stream.h"
#include "source/normalizer.h"

namespace vmesh::rtmp {

// Passes an audio or video message, whose body is an FLV tag, to `normalizer`. Throws its errors.
void add_flv_tag(const Message& message, source::Normalizer& normalizer);

}  // namespace vmesh::rtmp
