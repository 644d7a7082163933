#pragma once

// The interface between the HTTP server and the delivery state machine.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "core/ids.h"

namespace vmesh {

// Each request gets exactly one ViewerResponse, within 7 s.
struct ViewerRequest {
  enum class Kind : std::uint8_t { kJoin, kPlaylist, kSegment, kInitialization, kSteering };

  RequestId request_id = 0;
  Kind kind = Kind::kJoin;
  std::string channel;
  std::string rendition;             // As in the URL, such as "720p.2". Empty for kJoin.
  std::optional<Sequence> sequence;  // kSegment: the segment. kPlaylist: _HLS_msn.
  bool secure = false;               // The request arrived over HTTPS.
  std::string query;  // kJoin, kSteering: the query, without "?". kInitialization: the file name.
  bool fragmented_mp4 = false;  // kSegment: the URL ends in .m4s, not .seg.
  // kSegment: this request, and the rendition's segment requests that the server has shared since.
  std::uint32_t request_count = 1;
};

struct ViewerResponse {
  RequestId request_id = 0;
  int status = 0;  // HTTP status code. The body of an error is JSON {"code", "message"}.
  std::shared_ptr<const std::string> body;
  std::string etag;            // Segments only, without quotes.
  std::string location;        // Redirects only.
  int retry_after_s = 0;       // 503 only.
  Sequence next_sequence = 0;  // Media playlists only: one more than the last listed segment.
};

}  // namespace vmesh
