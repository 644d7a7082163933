#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/parts.h"

namespace vmesh::sim {

struct PlaylistEntry {
  Sequence sequence = 0;
  std::string duration;  // The text of EXTINF.
  std::uint64_t discontinuity_sequence = 0;
};

struct PartEntry {
  double duration_s = 0;
  bool independent = false;
  std::uint64_t discontinuity_sequence = 0;
  bool operator==(const PartEntry&) const = default;
};

struct MediaPlaylist {
  Sequence first_sequence = 0;
  std::vector<PlaylistEntry> entries;
  bool has_ended = false;
  std::optional<double> part_target_s;
  std::map<MediaId, PartEntry> parts;
  MediaId next_part;  // The first one that it does not list.
};

// Throws Error("P20") for invalid HLS, and Error("P4") if a URI does not match its position.
[[nodiscard]] MediaPlaylist parse_media_playlist(const std::string& text);

// Returns the rendition name of each variant of a multivariant playlist.
[[nodiscard]] std::vector<std::string> parse_variant_names(const std::string& text);

}  // namespace vmesh::sim
