#pragma once

// The limits of docs/cues.md.

#include <cstddef>

#include "core/time.h"

namespace vmesh {

inline constexpr std::size_t kMaxCueIdSize = 128;
inline constexpr std::size_t kMaxMetadataTextSize = 1024;
inline constexpr std::size_t kMaxSpliceSectionSize = 1024;
inline constexpr std::size_t kMaxId3TagSize = 8 << 10;
inline constexpr std::chrono::seconds kMaxBreakDuration{3600};
inline constexpr int kMaxCueCount = 16;  // Pending and open breaks.
// Of the metadata in each kMetadataPeriod of media.
inline constexpr std::chrono::seconds kMetadataPeriod{2};
inline constexpr std::size_t kMaxPeriodTagCount = 20;
inline constexpr std::size_t kMaxPeriodTagByteCount = 32 << 10;
inline constexpr int kRememberedIdCount = 2048;  // Of cues, and as many of metadata.

}  // namespace vmesh
