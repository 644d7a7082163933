#pragma once

// Renders responses to viewers. Performs no I/O.

#include <cstdint>
#include <ctime>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "http/request.h"
#include "runtime/viewer.h"

namespace vmesh::http {

// Decides the Content-Type and Cache-Control of a 200.
enum class ContentKind : std::uint8_t {
  kJoin,
  kRelativeJoin,
  kPlaylist,
  kBlockingPlaylist,
  kSegment,
  kMp4,
  kThumbnail,
  kSteering
};

// A response that any number of connections may send.
struct SharedResponse {
  int status = 0;
  std::string status_line;
  std::string fields;                       // The header lines that do not depend on the request.
  std::shared_ptr<const std::string> body;  // Not null.
  std::shared_ptr<const std::string> gzip_body;
  std::string etag;              // With quotes.
  std::string sibling_location;  // A Location that needs RequestOptions::query.
  bool accepts_ranges = false;
  std::optional<ViewerRequest> segment_request;          // Set if repeating it gives the same body.
  std::shared_ptr<const delivery::AccessPolicy> policy;  // See ViewerResponse.
  bool has_channel_urls = false;  // They need the viewer's session. See ViewerAccess.
  bool ends_connection = false;
  int priority_rank = 0;
};
using ResponsePointer = std::shared_ptr<const SharedResponse>;

// Returns a 500 if the status is outside 200..599 or a header value has a control character.
[[nodiscard]] ResponsePointer render_response(const ViewerRequest& request,
                                              const ViewerResponse& response, ContentKind kind);
// A 503 gets Retry-After.
[[nodiscard]] ResponsePointer render_error(int status, const Error& error);
[[nodiscard]] ResponsePointer render_preflight_response();

// Returns the header line "Date: ...\r\n".
[[nodiscard]] std::string format_date_field(std::time_t time);

struct SelectedContent {
  int status = 0;
  std::string_view body;       // Valid for as long as the SharedResponse.
  bool is_compressed = false;  // `body` is the gzip_body.
};

// Applies the method, the conditions and the range of one request to `response`, and replaces
// `header` with the complete header.
[[nodiscard]] SelectedContent compose_header(const SharedResponse& response,
                                             const RequestOptions& options,
                                             std::string_view date_field, std::string& header);

}  // namespace vmesh::http
