#include "http/response.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/beast/http/status.hpp>
#include <iterator>

#include "core/error_json.h"

namespace vmesh::http {
namespace {

constexpr std::string_view kAllowOriginField = "Access-Control-Allow-Origin: *\r\n";
constexpr std::string_view kExposeField = "Access-Control-Expose-Headers: *\r\n";
constexpr std::string_view kErrorFields =
    "Content-Type: application/json\r\n"
    "Cache-Control: no-store\r\n"
    "X-Content-Type-Options: nosniff\r\n";

std::string format_status_line(int status) {
  const std::string_view reason =
      boost::beast::http::obsolete_reason(static_cast<boost::beast::http::status>(status));
  return fmt::format("HTTP/1.1 {} {}\r\n", status, reason);
}

std::string_view get_content_fields(ContentKind kind) {
  switch (kind) {
    case ContentKind::kSegment:
      return "Content-Type: application/octet-stream\r\n"
             "Cache-Control: public, max-age=31536000, immutable\r\n"
             "Accept-Ranges: bytes\r\n";
    case ContentKind::kMp4:
      return "Content-Type: video/mp4\r\n"
             "X-Content-Type-Options: nosniff\r\n"
             "Cache-Control: public, max-age=31536000, immutable\r\n"
             "Accept-Ranges: bytes\r\n";
    case ContentKind::kSteering:
      return "Content-Type: application/json\r\nCache-Control: no-store\r\n";
    // Six target durations. The URL states the floor. Only proxies may cache it: video.js repeats
    // the URL at the end of each segment with parts, and would wait for its own copy to expire.
    case ContentKind::kBlockingPlaylist:
      return "Content-Type: application/vnd.apple.mpegurl\r\n"
             "Cache-Control: max-age=0, s-maxage=12\r\n";
    case ContentKind::kRelativeJoin:  // It is the same for all viewers behind the proxy.
      return "Content-Type: application/vnd.apple.mpegurl\r\nCache-Control: max-age=1\r\n";
    default:  // A cached copy could be older than a playlist that the viewer has already seen.
      return "Content-Type: application/vnd.apple.mpegurl\r\nCache-Control: no-store\r\n";
  }
}

// A shared cache would serve them to a viewer that has since been revoked.
std::string get_private_fields(ContentKind kind) {
  if (kind == ContentKind::kSegment || kind == ContentKind::kMp4) {
    return boost::replace_first_copy(std::string(get_content_fields(kind)), "public", "private");
  }
  return std::string(
      get_content_fields(kind == ContentKind::kSteering ? kind : ContentKind::kPlaylist));
}

bool has_control_character(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; });
}

std::shared_ptr<SharedResponse> create_response(int status,
                                                std::shared_ptr<const std::string> body) {
  auto response = std::make_shared<SharedResponse>();
  response->status = status;
  response->status_line = format_status_line(status);
  response->fields.append(kAllowOriginField).append(kExposeField);
  response->body = body ? std::move(body) : std::make_shared<const std::string>();
  return response;
}

void append_error_fields(SharedResponse& response, int retry_after_s) {
  response.fields += kErrorFields;
  if (response.status == 401) response.fields += "WWW-Authenticate: Bearer\r\n";
  if (response.status == 405) response.fields += "Allow: GET, HEAD, OPTIONS\r\n";
  if (response.status == 503) {
    response.fields += fmt::format("Retry-After: {}\r\n", std::max(retry_after_s, 1));
  }
}

SelectedContent select_whole(const SharedResponse& response, std::string& header) {
  header.append(response.status_line).append(response.fields);
  return {response.status, *response.body};
}

SelectedContent select_range(const SharedResponse& response, const ByteRange& range,
                             std::string& header) {
  static constexpr std::string_view kErrorBody =
      R"({"code":"range_not_satisfiable","message":"Range selects no byte of the segment"})";
  const std::string_view body = *response.body;
  const std::uint64_t size = body.size();
  const std::uint64_t first = range.first.value_or(size - std::min(range.last.value_or(0), size));
  if (first >= size) {
    fmt::format_to(std::back_inserter(header), "{}{}{}{}Content-Range: bytes */{}\r\n",
                   format_status_line(416), kAllowOriginField, kExposeField, kErrorFields, size);
    return {416, kErrorBody};
  }
  const std::uint64_t last = range.first ? std::min(range.last.value_or(size), size - 1) : size - 1;
  fmt::format_to(std::back_inserter(header),
                 "HTTP/1.1 206 Partial Content\r\n{}Content-Range: bytes {}-{}/{}\r\n",
                 response.fields, first, last, size);
  return {206, body.substr(first, last - first + 1)};
}

// Appends the status line and the fields that describe the content.
SelectedContent select_content(const SharedResponse& response, const RequestOptions& options,
                               std::string& header) {
  if (!response.etag.empty() && (options.if_none_match == "*" ||
                                 options.if_none_match.find(response.etag) != std::string::npos)) {
    header.append("HTTP/1.1 304 Not Modified\r\n").append(response.fields);
    return {304, {}};
  }
  if (options.range && response.accepts_ranges && options.method == Method::kGet &&
      (options.if_range.empty() || options.if_range == response.etag)) {
    return select_range(response, *options.range, header);
  }
  const SelectedContent content = select_whole(response, header);
  if (!response.gzip_body || !options.accepts_gzip) return content;
  header += "Content-Encoding: gzip\r\n";
  return {response.status, *response.gzip_body, true};
}

}  // namespace

ResponsePointer render_response(const ViewerRequest& request, const ViewerResponse& response,
                                ContentKind kind) {
  if (response.status < 200 || response.status > 599 || has_control_character(response.location) ||
      has_control_character(response.etag)) {
    return render_error(500, {"internal", "response with status={} has an invalid status or header",
                              response.status});
  }
  const auto rendered = create_response(response.status, response.body);
  rendered->policy = response.policy;
  rendered->has_channel_urls = response.status == 200
                                   ? request.kind == ViewerRequest::Kind::kJoin ||
                                         request.kind == ViewerRequest::Kind::kSteering
                                   : !response.location.empty();
  if (response.status != 200) {
    append_error_fields(*rendered, response.retry_after_s);
    if (response.location.starts_with(kSiblingLocationPrefix)) {
      rendered->sibling_location = response.location;
    } else if (!response.location.empty()) {
      rendered->fields += "Location: " + response.location + "\r\n";
    }
    return rendered;
  }
  if (kind == ContentKind::kThumbnail) {
    rendered->fields += fmt::format(
        "Content-Type: image/jpeg\r\nX-Content-Type-Options: nosniff\r\n"
        "Cache-Control: {}, max-age={}\r\n",
        response.policy ? "private" : "public", response.retry_after_s);
  } else if (response.policy || !request.recorder_token.empty()) {
    rendered->fields += get_private_fields(kind);
  } else {
    rendered->fields += get_content_fields(kind);
  }
  rendered->gzip_body = response.gzip_body;
  if (response.gzip_body) rendered->fields += "Vary: Accept-Encoding\r\n";
  rendered->accepts_ranges = kind == ContentKind::kSegment || kind == ContentKind::kMp4;
  rendered->priority_rank = response.priority_rank;
  if (!response.etag.empty()) {
    rendered->etag = '"' + response.etag + '"';
    rendered->fields += "ETag: " + rendered->etag + "\r\n";
    if (request.kind == ViewerRequest::Kind::kSegment) rendered->segment_request = request;
  }
  return rendered;
}

ResponsePointer render_error(int status, const Error& error) {
  const auto rendered =
      create_response(status, std::make_shared<const std::string>(
                                  format_error_json(error.get_code(), error.get_message())));
  append_error_fields(*rendered, /*retry_after_s=*/1);
  return rendered;
}

ResponsePointer render_preflight_response() {
  const auto rendered = create_response(204, nullptr);
  rendered->fields +=
      "Allow: GET, HEAD, OPTIONS\r\n"
      "Access-Control-Allow-Methods: GET, HEAD, OPTIONS\r\n"
      "Access-Control-Allow-Headers: *\r\n"
      "Access-Control-Max-Age: 86400\r\n";
  return rendered;
}

std::string format_date_field(std::time_t time) {
  return fmt::format("Date: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", fmt::gmtime(time));
}

SelectedContent compose_header(const SharedResponse& response, const RequestOptions& options,
                               std::string_view date_field, std::string& header) {
  header.clear();
  SelectedContent content = select_content(response, options, header);
  header += date_field;
  if (!response.sibling_location.empty()) {
    header.append("Location: ").append(response.sibling_location);
    header.append(has_control_character(options.query) ? "" : options.query).append("\r\n");
  }
  if (content.status != 204 && content.status != 304) {
    const fmt::format_int length(content.body.size());
    header.append("Content-Length: ").append(length.data(), length.size()).append("\r\n");
  }
  if (!options.keep_alive) header += "Connection: close\r\n";
  if (options.keep_alive && options.is_http_1_0) header += "Connection: keep-alive\r\n";
  header += "\r\n";
  if (options.method == Method::kHead) content.body = {};
  return content;
}

}  // namespace vmesh::http
