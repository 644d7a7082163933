#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/recording.pb.h"

namespace vmesh::recording {

struct ListedSegment {
  pb::RecordedSegment segment;      // Without `rendition`.
  std::string initialization_name;  // The URI of its EXT-X-MAP, or empty.
};

// Parses a node's media playlist without parts. Each segment gets the map, the date and the
// discontinuity sequence that apply to it, so that it does not depend on where the playlist starts.
// Throws Error "bad_playlist".
[[nodiscard]] std::vector<ListedSegment> parse_media_playlist(std::string_view text);

}  // namespace vmesh::recording
