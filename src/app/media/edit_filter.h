#pragma once

#include <vector>

#include "media/libav.h"

namespace vmesh::media {

// Removes the packets that an MP4 edit list hides, which libavformat only flags.
class EditFilter {
 public:
  // Returns the packets to carry after the arrival of `packet`. Throws Error("bad_input") if a
  // visible picture needs a hidden keyframe, since viewers would then see the hidden pictures.
  [[nodiscard]] std::vector<Packet> filter_packet(Packet packet, bool is_video);

 private:
  std::vector<Packet> hidden_pictures_;  // Since the last visible picture or keyframe.
  bool is_keyframe_hidden_ = false;
};

}  // namespace vmesh::media
