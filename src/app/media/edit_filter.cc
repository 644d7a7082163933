#include "media/edit_filter.h"

#include <utility>

#include "core/error.h"

namespace vmesh::media {
namespace {

constexpr std::size_t kMaxReorderDepth = 16;

}  // namespace

std::vector<Packet> EditFilter::filter_packet(Packet packet, bool is_video) {
  const bool is_hidden = (packet->flags & AV_PKT_FLAG_DISCARD) != 0;
  std::vector<Packet> packets;
  if (!is_video) {
    // The first audible frame overlaps the one before it.
    if (!is_hidden || (packet->pts < 0 && packet->pts + packet->duration >= 0)) {
      packets.push_back(std::move(packet));
    }
    return packets;
  }
  if ((packet->flags & AV_PKT_FLAG_KEY) != 0) {
    is_keyframe_hidden_ = is_hidden;
    hidden_pictures_.clear();
  }
  if (is_hidden) {
    if (hidden_pictures_.size() < kMaxReorderDepth) hidden_pictures_.push_back(std::move(packet));
    return packets;
  }
  if (is_keyframe_hidden_) {
    throw Error(
        "bad_input",
        "the file's edit list starts between two keyframes, expected at one; encode it "
        "again, or pipe it through `ffmpeg -c copy -f flv` to show the hidden pictures too");
  }
  packets = std::exchange(hidden_pictures_, {});  // The last visible B-frames refer to them.
  packets.push_back(std::move(packet));
  return packets;
}

}  // namespace vmesh::media
