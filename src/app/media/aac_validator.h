#pragma once

#include "media/libav.h"

namespace vmesh::media {

// Finds damaged frames in the AAC of a transport stream, by decoding them. No checksum covers a
// frame, and a browser stops at one that it cannot decode.
class AacValidator {
 public:
  // Returns true if `packet` is undecodable, and one of the 50 before it was decodable. A stream
  // that libavcodec never decodes is thus left to the normalizer, which names its defect.
  [[nodiscard]] bool is_damaged(AVCodecID codec_id, const AVPacket& packet);

 private:
  [[nodiscard]] bool decode_packet(const AVPacket& packet);

  CodecContext context_;
  int remaining_failure_count_ = 0;
};

}  // namespace vmesh::media
