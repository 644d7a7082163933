#pragma once

#include "media/libav.h"

namespace vmesh::media {

// Removes the last picture of a transport stream if the input ended inside it. A video PES packet
// has no length, and one in 184 needs no padding, so only decoding can tell.
class TruncationFilter {
 public:
  // Returns the picture to carry after the arrival of `packet`, or null. `may_be_truncated` is set
  // once the input has ended without padding.
  [[nodiscard]] Packet filter_picture(Packet packet, bool may_be_truncated);
  // Returns the withheld picture if it is whole, or else null.
  [[nodiscard]] Packet take_last_picture();

 private:
  Packet keyframe_;  // The last one, for its parameter sets and as a reference.
  Packet last_picture_;
};

}  // namespace vmesh::media
