#include "session.h"

#include <xxhash.h>

#include <cstring>

namespace vmesh::bench {

std::string Session::generate_payload(std::uint64_t frame_index) const {
  const double gop_size = static_cast<double>(channel->bitrates_bps[0]) / 8 * kSegmentDuration;
  const double gop_weight = static_cast<double>(get_gop_frames() - 1) + channel->keyframe_ratio;
  const double weight = frame_index % get_gop_frames() == 0 ? channel->keyframe_ratio : 1;
  const auto size = static_cast<std::size_t>(std::max(1.0, gop_size * weight / gop_weight));

  const std::uint64_t version = std::prev(versions.upper_bound(frame_index))->second;
  const std::array<std::uint64_t, 3> key{schedule.session_id, frame_index, version};
  std::uint64_t counter = XXH3_64bits(key.data(), sizeof(key));
  std::string payload(size + sizeof(counter), '\0');
  for (std::size_t offset = 0; offset < size; offset += sizeof(counter)) {
    // SplitMix64.
    std::uint64_t word = counter += 0x9e3779b97f4a7c15;
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    word ^= word >> 31;
    std::memcpy(&payload[offset], &word, sizeof(word));
  }
  payload.resize(size);
  return payload;
}

}  // namespace vmesh::bench
