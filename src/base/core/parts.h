#pragma once

// The partial segments of low-latency channels. See journal/low-latency-parts.md.

#include <compare>
#include <cstdint>
#include <limits>
#include <memory>
#include <string>

#include "core/ids.h"
#include "core/time.h"
#include "proto/segment.pb.h"

namespace vmesh {

using PartIndex = std::uint32_t;

// 85% to 100% of it is a whole number of frames at 10, 12 and 15 fps, and at any rate from 20 on.
inline constexpr std::chrono::microseconds kPartTarget = 340ms;
inline constexpr PartIndex kMaxPartCount = 16;  // Above that of the longest segment.

// Names a segment or one of its parts. A segment sorts after its parts.
struct MediaId {
  static constexpr PartIndex kWholeSegment = std::numeric_limits<PartIndex>::max();

  // NOLINTNEXTLINE(google-explicit-constructor)
  MediaId(Sequence segment_sequence = 0, PartIndex index = kWholeSegment)
      : sequence(segment_sequence), part_index(index) {}
  [[nodiscard]] bool is_part() const { return part_index != kWholeSegment; }
  auto operator<=>(const MediaId&) const = default;  // NOLINT(modernize-use-nullptr)

  Sequence sequence;
  PartIndex part_index;
};

// For the messages that have `sequence` and an optional `part_index`.
template <typename Message>
[[nodiscard]] MediaId get_media_id(const Message& message) {
  return {message.sequence(),
          message.has_part_index() ? message.part_index() : MediaId::kWholeSegment};
}
template <typename Message>
void set_media_id(Message& message, MediaId media_id) {
  message.set_sequence(media_id.sequence);
  if (media_id.is_part()) message.set_part_index(media_id.part_index);
}

// Returns the first part that `live_edge` does not list.
[[nodiscard]] inline MediaId get_next_part(const pb::LiveEdge& live_edge) {
  return {live_edge.next_sequence(), static_cast<PartIndex>(live_edge.open_segment().parts_size())};
}

// Returns the total size of the first `count` parts of `info`, which has at least that many.
[[nodiscard]] std::size_t get_parts_size(const pb::SegmentInfo& info, PartIndex count);

// The result has no generation: a live edge that lists its digest gives it a name.
[[nodiscard]] std::shared_ptr<pb::Segment> create_part(MediaId media_id, std::string body);
// Returns a copy of part `index` of `segment`, with its generation, or null if it has none.
[[nodiscard]] std::shared_ptr<const pb::Segment> extract_part(const pb::Segment& segment,
                                                              PartIndex index);

}  // namespace vmesh
