#pragma once

// What the writer and the reader of fragmented MP4 share.

#include <cstdint>

namespace vmesh::codec {

inline constexpr std::uint32_t kVideoTrackId = 1;
inline constexpr std::uint32_t kAudioTrackId = 2;
inline constexpr std::uint32_t kBoxHeaderSize = 8;
inline constexpr std::uint32_t kSyncSampleFlags = 0x02000000;
inline constexpr std::uint32_t kNonSyncSampleFlags = 0x01010000;

}  // namespace vmesh::codec
