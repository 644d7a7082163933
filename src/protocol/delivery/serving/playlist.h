#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"
#include "core/time.h"
#include "proto/directory.pb.h"
#include "proto/segment.pb.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

inline constexpr std::chrono::seconds kTargetDuration = 2s;
inline constexpr std::string_view kEndTag = "#EXT-X-ENDLIST\n";

// Returns the media playlist of `live_edge`. An empty window starts at `next_sequence`. A
// playlist that `lists_parts` continues with format_preload_hint and the reports, or else it ends.
[[nodiscard]] std::string format_media_playlist(const pb::LiveEdge& live_edge,
                                                Sequence next_sequence,
                                                pb::Codec codec = pb::CODEC_SYNTHETIC,
                                                bool lists_parts = false);
[[nodiscard]] std::string format_preload_hint(MediaId next_part, pb::Codec codec);
// Returns an empty string if the rendition `name` lists no part.
[[nodiscard]] std::string format_rendition_report(std::string_view name,
                                                  const pb::LiveEdge& live_edge);
[[nodiscard]] PartCounts get_part_counts(const pb::LiveEdge& live_edge);

// Returns the tags of an fMP4 segment. `map_name` is the EXT-X-MAP in effect.
[[nodiscard]] std::string format_media_tags(const pb::MediaConfig& config,
                                            std::int64_t unix_time_ms, std::string& map_name);
[[nodiscard]] std::string format_date_tag(std::int64_t unix_time_ms);
[[nodiscard]] std::string format_duration_tag(std::uint32_t duration_us);

// Returns the extension of segment URIs, without the dot.
[[nodiscard]] std::string_view get_segment_extension(pb::Codec codec);

struct Variant {
  std::string name;  // As in URLs.
  std::uint64_t bandwidth_bps = 0;
  std::string attributes;  // Further ones of EXT-X-STREAM-INF, each after a comma.
};

struct Pathway {
  NodeId node_id;
  std::string channel_url;   // Ends with "/".
  std::string query_suffix;  // Follows the query that all pathways share.
};

// Lists `variants` under each of `pathways` in turn. Players start on the first pathway, and those
// without content steering treat the later entries as fallbacks. `steering_url` may be empty.
[[nodiscard]] std::string format_multivariant_playlist(const std::vector<Variant>& variants,
                                                       const std::vector<Pathway>& pathways,
                                                       std::string_view steering_url,
                                                       std::string_view query);

}  // namespace vmesh::delivery
