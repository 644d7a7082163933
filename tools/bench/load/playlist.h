#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "url.h"

namespace vmesh::bench {

struct PlaylistEntry {
  std::string uri;
  Seconds duration = 0;
  // EXT-X-DISCONTINUITY-SEQUENCE plus the discontinuities up to this entry.
  std::int64_t discontinuity_sequence = 0;
};

using PartId = std::pair<std::int64_t, std::int64_t>;  // The sequence and the index.

struct PartEntry {
  std::string uri;
  Seconds duration = 0;
  bool is_independent = false;
};

struct MediaPlaylist {
  std::int64_t first_sequence = 0;
  std::int64_t target_duration = 0;
  std::vector<PlaylistEntry> entries;
  bool has_ended = false;
  Seconds part_target = 0;  // 0 in a playlist without parts.
  std::map<PartId, PartEntry> parts;
  std::int64_t open_part_count = 0;  // Of the segment after the entries.

  // Returns one more than the last listed sequence.
  [[nodiscard]] std::int64_t get_end_sequence() const {
    return first_sequence + static_cast<std::int64_t>(entries.size());
  }
  // Returns the first part that is not listed.
  [[nodiscard]] PartId get_end_part() const { return {get_end_sequence(), open_part_count}; }
  [[nodiscard]] bool is_final_part(PartId part) const {
    return part.first < get_end_sequence() && !parts.contains({part.first, part.second + 1});
  }
  // Returns the listed URL of segment `sequence`, or its conventional URL if it is not listed.
  [[nodiscard]] Url get_segment_url(const Url& playlist_url, std::int64_t sequence) const;
};

// Returns nothing if `text` is not a valid, open live media playlist.
[[nodiscard]] std::optional<MediaPlaylist> parse_media_playlist(std::string_view text);

struct Variant {
  Url url;
  std::string pathway;              // Empty without content steering.
  std::size_t rendition_index = 0;  // Set by the viewer.
};

struct MultivariantPlaylist {
  std::vector<Variant> variants;
  std::optional<Url> steering_url;
};

// The result has no variant if `text` is not a multivariant playlist.
[[nodiscard]] MultivariantPlaylist parse_multivariant_playlist(std::string_view text,
                                                               const Url& base);

// Returns "720p" for "720p.2".
[[nodiscard]] inline std::string_view get_base_name(std::string_view rendition_name) {
  return rendition_name.substr(0, rendition_name.find('.'));
}

}  // namespace vmesh::bench
