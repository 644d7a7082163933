#pragma once

#include <cstdint>

namespace vmesh {

// Numbers the revisions of the protocol between processes.
using ProtocolLevel = std::uint16_t;

// The levels that this program supports. Two processes exchange messages only if their ranges
// overlap.
inline constexpr ProtocolLevel kMinProtocolLevel = 1;
inline constexpr ProtocolLevel kMaxProtocolLevel = 2;

// Records carry ad cues and timed metadata, which an earlier transcoder would omit.
inline constexpr ProtocolLevel kCueProtocolLevel = 2;

}  // namespace vmesh
