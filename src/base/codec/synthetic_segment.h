#pragma once

// Reads and verifies segments of the synthetic codec. See docs/protocols.md.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"

namespace vmesh::codec {

// The encoder state between two frames.
struct ChainState {
  std::string chain;  // 32 bytes.
  std::int64_t rate_debt = 0;
  bool operator==(const ChainState&) const = default;
};

struct SyntheticFrame {
  std::uint64_t salt = 0;
  std::string_view data;  // In the source rendition, the broadcaster's payload.
};

struct SyntheticSegment {
  Sequence sequence = 0;
  std::uint64_t session_id = 0;
  std::uint64_t first_frame_index = 0;
  ChainState initial_state;
  std::vector<SyntheticFrame> frames;  // Not empty.
  ChainState final_state;
};

// Returns the state before the first segment. `rendition` is the name in URLs.
[[nodiscard]] ChainState create_initial_state(std::string_view channel, std::string_view rendition);

// Returns the reference broadcaster's payload for one frame.
[[nodiscard]] std::string generate_payload(std::uint64_t session_id, std::uint64_t frame_index,
                                           std::size_t size);

// The result's frames point into `body`. Throws Error("bad_segment").
[[nodiscard]] SyntheticSegment parse_segment(std::string_view body);

// Returns the broadcaster's payload of a frame of the segment's session.
using PayloadSource = std::function<std::string(std::uint64_t frame_index)>;

// Encodes the payloads again from segment.initial_state with the segment's salts. Throws
// Error("wrong_bytes") at the first difference. A `bitrate_bps` of 0 selects the source rendition.
void verify_segment(const SyntheticSegment& segment, std::uint64_t bitrate_bps, std::uint32_t fps,
                    const PayloadSource& get_payload);

// Throws Error("broken_chain") unless `next` has the sequence, the state and the frame index (0 in
// a new session) that follow `previous`. Reads no frame data, so the bodies may have been freed.
void verify_link(const SyntheticSegment& previous, const SyntheticSegment& next);

}  // namespace vmesh::codec
