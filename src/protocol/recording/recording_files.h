#pragma once

// The files that players and users read. Each is a function of a Recording, and its path is
// relative to the recording's directory.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "recording/recording.h"

namespace vmesh::recording {

// By pb::RecordingState.
inline constexpr std::array<std::string_view, 4> kStateNames = {"recording", "off_air", "stopped",
                                                                "ended"};

// Segments that a rendition's playlist lacks.
struct Gap {
  std::string rendition;
  Sequence begin = 0;
  Sequence end = 0;
  bool is_lost = false;  // Otherwise the rendition was shed or idle, and never had them.
};

struct RecordingFile {
  std::string path;
  std::string text;
};

[[nodiscard]] std::string format_segment_path(const pb::RecordedSegment& segment);
[[nodiscard]] std::string format_initialization_path(const pb::RecordedSegment& segment);

[[nodiscard]] std::vector<Gap> list_gaps(const Recording& recording);

// Returns the media playlists, index.m3u8 and recording.json. Each refers only to earlier ones.
[[nodiscard]] std::vector<RecordingFile> format_files(const Recording& recording);

// Returns the revision of the head from which a file's `text` was made, or 0.
[[nodiscard]] std::uint64_t parse_revision(std::string_view text);

}  // namespace vmesh::recording
