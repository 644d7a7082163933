#pragma once

#include <array>
#include <optional>

#include "rtmp/chunk_stream.h"
#include "source/normalizer.h"

namespace vmesh::rtmp {

// Reads audio and video messages, whose bodies are FLV tags in the legacy or the Enhanced RTMP
// form. Of several tracks of a kind, it uses the supported one with the lowest id.
class FlvReader {
 public:
  // Passes the media of `message` to `normalizer`. Throws its errors.
  void read_tag(const Message& message, source::Normalizer& normalizer);

 private:
  std::array<std::optional<std::uint32_t>, 2> track_ids_;  // Of audio and video.
};

}  // namespace vmesh::rtmp
