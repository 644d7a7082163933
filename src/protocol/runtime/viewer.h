#pragma once

// The interface between the HTTP server and the delivery state machine.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "core/ids.h"
#include "core/parts.h"

namespace vmesh {

namespace delivery {
class AccessPolicy;
}

inline constexpr std::string_view kNoPartsParameter = "parts=0";
inline constexpr std::string_view kRewindParameter = "rewind=1";
inline constexpr std::string_view kRelativeParameter = "relative=1";
inline constexpr std::string_view kMergeParameterName = "merge";
// Begins a relative ViewerResponse::location, to which the server appends each request's own query.
inline constexpr std::string_view kSiblingLocationPrefix = "../";
// Its value is the node that admitted the viewer.
inline constexpr std::string_view kAdmittingNodeParameterName = "node";

// Its value is "FIRST-LAST".
inline constexpr std::string_view kClipParameterName = "clip";

// A join has the times, and a media playlist the numbers.
struct ClipQuery {
  std::int64_t start_ms = 0;  // Unix time.
  std::int64_t end_ms = 0;    // Exclusive.
  Sequence first_sequence = 0;
  Sequence last_sequence = 0;
};

// The query of a media playlist that lists the retained segments.
struct RewindQuery {
  Sequence first_sequence = 0;  // Not from the URL: the node sets it to omit expired segments.
  bool is_delta = false;        // _HLS_skip.
  // The last merge before the join. No viewer has seen under this URL what that merge lacks.
  std::uint64_t merge_number = 0;
  std::optional<ClipQuery> clip{};
};

// See pb::PolicyVersion.
struct PolicyVersion {
  std::uint64_t channel = 0;
  std::uint64_t keys = 0;
};

// Each request gets exactly one ViewerResponse, within 7 s.
struct ViewerRequest {
  enum class Kind : std::uint8_t {
    kJoin,
    kPlaylist,
    kSegment,
    kInitialization,
    kSteering,
    kCatalog,
    kThumbnail
  };

  RequestId request_id = 0;
  Kind kind = Kind::kJoin;
  std::string channel;
  std::string rendition;             // As in the URL, such as "720p.2". Empty for kJoin.
  std::optional<Sequence> sequence;  // kSegment: the segment. kPlaylist: _HLS_msn.
  bool secure = false;               // The request arrived over HTTPS.
  // kJoin, kSteering: the query, without "?". kInitialization: the file name. kCatalog: `known`.
  std::string query;
  bool fragmented_mp4 = false;  // kSegment: the URL ends in .m4s, not .seg.
  // kSegment: this request, and the rendition's segment requests that the server has shared since.
  std::uint32_t request_count = 1;
  std::optional<PartIndex> part_index;  // kSegment: only this part. kPlaylist: _HLS_part.
  bool omits_parts = false;             // kJoin, kPlaylist: the query has kNoPartsParameter.
  std::optional<RewindQuery> rewind;    // kJoin, kPlaylist: the query has kRewindParameter.
  bool is_relative = false;             // kJoin, kPlaylist: the query has kRelativeParameter.
  // The server has accepted the viewer's token or session. See delivery/access/access_gate.h.
  bool is_authorized = false;
  bool is_playing = false;  // kPlaylist: every viewer that waits has already requested a segment.
  // kPlaylist: the rendition's segment requests that the server has shared since its last report.
  std::uint32_t segment_request_count = 0;
  // The request is a recorder's, if it is valid. See core/recorder_token.h.
  std::string recorder_token{};
};

// The parts at the end of a media playlist. The defaults, for one without parts, ignore _HLS_part.
struct PartCounts {
  PartIndex last_segment = MediaId::kWholeSegment;
  PartIndex open_segment = 0;
};

// True if a playlist that ends with these answers a reload with this _HLS_msn and _HLS_part.
[[nodiscard]] inline bool answers_reload(Sequence next_sequence, PartCounts counts,
                                         Sequence sequence, std::optional<PartIndex> part_index) {
  // An index beyond a segment's last part stands for the next segment's first.
  if (part_index && sequence + 1 == next_sequence && *part_index >= counts.last_segment) {
    return counts.open_segment > 0;
  }
  return MediaId(sequence, part_index.value_or(MediaId::kWholeSegment)) <
         MediaId(next_sequence, counts.open_segment);
}

// What a request for the last segment of a media playlist would get.
struct ListedSegment {
  std::shared_ptr<const std::string> body;
  std::string etag;
  bool fragmented_mp4 = false;
  int priority_rank = 0;
};

struct ViewerResponse {
  RequestId request_id = 0;
  int status = 0;  // HTTP status code. The body of an error is JSON {"code", "message"}.
  std::shared_ptr<const std::string> body;
  std::string etag;            // Segments and thumbnails only, without quotes.
  std::string location;        // Redirects only.
  int retry_after_s = 0;       // Of a 503; or for how long a thumbnail may be cached.
  Sequence next_sequence = 0;  // Media playlists only: one more than the last listed segment.
  std::shared_ptr<const std::string> gzip_body;  // If set, `body` in gzip format.
  PolicyVersion required_policy;                 // That of the newest media in the response.
  // Unless it is null, only a viewer that it admits may get this response.
  std::shared_ptr<const delivery::AccessPolicy> policy;
  int priority_rank = 0;  // Segments only: that of the channel. A higher one is sent first.
  // Media playlists only: segment next_sequence - 1, if the node has it. It has the same `policy`.
  std::optional<ListedSegment> last_segment;
};

}  // namespace vmesh
