#pragma once

// The native ingest protocol. A message is a big-endian u32 length of what follows, a u8 type and a
// body. See docs/protocols.md.

#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace vmesh::ingest {

enum MessageType : std::uint8_t {
  kHello = 1,
  kReady = 2,
  kFrame = 3,
  kAck = 4,
  kEnd = 5,
  kError = 6,
  kKeepalive = 7,
};

inline constexpr int kProtocolVersion = 1;
inline constexpr std::size_t kFrameIndexSize = 8;
inline constexpr std::size_t kMaxFramePayloadSize = std::size_t{4} << 20;
inline constexpr std::size_t kMaxHelloSize = 4096;
inline constexpr std::uint32_t kMaxFps = 240;
inline constexpr std::uint32_t kSegmentSeconds = 2;
inline constexpr std::size_t kMaxGopSize = std::size_t{250} << 20;
// The body of an END that stands for a connection which closed without ending its stream.
inline constexpr std::string_view kImpliedEndBody = "disconnected";

[[nodiscard]] inline std::string encode_frame_index(std::uint64_t index) {
  std::string bytes(kFrameIndexSize, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), index);
  return bytes;
}

// Requires body.size() >= kFrameIndexSize.
[[nodiscard]] inline std::uint64_t decode_frame_index(std::string_view body) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(body.data()));
}

}  // namespace vmesh::ingest
