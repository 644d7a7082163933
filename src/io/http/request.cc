#include "http/request.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <charconv>

#include "core/channel.h"
#include "core/rfc3339.h"
#include "delivery/access/session.h"
#include "delivery/admission/admission_token.h"

namespace vmesh::http {
namespace {

namespace beast_http = boost::beast::http;
using BeastView = boost::beast::string_view;
using boost::system::error_code;

constexpr std::size_t kMaxQuotedSize = 200;  // Of request text in an error message.

// Removes and returns the text before the first `separator`, and removes the separator.
std::string_view take_token(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Accepts values below 2^63, so that callers can add to them.
std::optional<std::uint64_t> parse_decimal(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value >> 63 != 0) return std::nullopt;
  return value;
}

std::optional<std::uint64_t> parse_canonical_decimal(std::string_view text) {
  return text.size() > 1 && text.front() == '0' ? std::nullopt : parse_decimal(text);
}

std::optional<ByteRange> parse_range(std::string_view text) {
  if (!remove_prefix(text, "bytes=") || text.find('-') == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view first_text = take_token(text, '-');
  const ByteRange range{parse_decimal(first_text), parse_decimal(text)};
  const bool malformed = (!range.first && !first_text.empty()) || (!range.last && !text.empty()) ||
                         (!range.first && !range.last) ||
                         (range.first && range.last && *range.last < *range.first);
  return malformed ? std::nullopt : std::optional(range);
}

bool lists_gzip(BeastView accept_encoding) {
  const beast_http::ext_list codings(accept_encoding);
  return std::any_of(codings.begin(), codings.end(), [](const auto& coding) {
    const auto is_zero = [](const auto& weight) {
      return weight.second.find_first_not_of("0.") == BeastView::npos;
    };
    return boost::beast::iequals(coding.first, "gzip") &&
           std::none_of(coding.second.begin(), coding.second.end(), is_zero);
  });
}

void store_field(beast_http::field name, BeastView value, RequestOptions& options) {
  if (name == beast_http::field::range) options.range = parse_range(value);
  if (name == beast_http::field::accept_encoding) options.accepts_gzip = lists_gzip(value);
  if (name == beast_http::field::if_range) options.if_range = value;
  if (name == beast_http::field::if_none_match) options.if_none_match += value;
}

// Stores the fields of one request header in a Request.
class HeaderParser final : public beast_http::basic_parser<true> {
 public:
  explicit HeaderParser(Request& request) : request_(request) {
    header_limit(2 * kMaxHeaderSize);  // parse_request enforces the limit.
    body_limit(boost::none);
  }
  [[nodiscard]] std::string_view get_method() const { return method_; }

 private:
  void on_request_impl(beast_http::verb, BeastView method, BeastView target, int version,
                       error_code&) override {
    method_ = method;
    request_.target = target;
    request_.options.is_http_1_0 = version == 10;
  }

  // `value` may point into a temporary buffer.
  void on_field_impl(beast_http::field name, BeastView, BeastView value, error_code&) override {
    store_field(name, value, request_.options);
  }

  void on_response_impl(int, BeastView, int, error_code&) override {}
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, error_code&) override {}
  std::size_t on_body_impl(BeastView, error_code&) override { return 0; }
  void on_chunk_header_impl(std::uint64_t, BeastView, error_code&) override {}
  std::size_t on_chunk_body_impl(std::uint64_t, BeastView, error_code&) override { return 0; }
  void on_finish_impl(error_code&) override {}

  Request& request_;
  std::string_view method_;
};

bool is_valid_rendition(std::string_view rendition) {
  const std::size_t dot = rendition.find('.');
  return is_valid_name(rendition.substr(0, dot)) &&
         (dot == std::string_view::npos || parse_canonical_decimal(rendition.substr(dot + 1)));
}

std::uint64_t parse_directive(std::string_view name, std::string_view value) {
  if (const std::optional<std::uint64_t> number = parse_decimal(value)) return *number;
  throw RequestError(400, {"bad_request", "{}={}, expected a decimal integer below 2^63", name,
                           value.substr(0, kMaxQuotedSize)});
}

// No segment has this many parts, so all higher indexes have the same response.
PartIndex limit_part_index(std::uint64_t index) {
  return std::min<std::uint64_t>(index, 2 * kMaxPartCount);
}

std::optional<std::string_view> find_parameter(std::string_view query, std::string_view name) {
  while (!query.empty()) {
    std::string_view value = take_token(query, '&');
    if (take_token(value, '=') == name) return value;
  }
  return std::nullopt;
}

std::int64_t parse_time(std::string_view name, std::optional<std::string_view> value) {
  std::string text(value.value_or("").substr(0, kMaxQuotedSize));
  boost::ireplace_all(text, "%3A", ":");
  boost::ireplace_all(text, "%2B", "+");
  if (const std::optional<std::int64_t> time_ms = parse_rfc3339(text)) return *time_ms;
  throw RequestError(400, {"bad_request", "{}={}, expected an RFC 3339 time such as {}", name, text,
                           "2027-01-10T14:30:00Z"});
}

std::optional<ClipQuery> parse_clip_times(std::string_view query) {
  const auto start = find_parameter(query, "start");
  const auto end = find_parameter(query, "end");
  if (!start && !end) return std::nullopt;
  const ClipQuery clip{parse_time("start", start), parse_time("end", end)};
  if (clip.start_ms < clip.end_ms) return clip;
  throw RequestError(400, {"bad_request", "end={}, expected a time after start={}",
                           end.value_or(""), start.value_or("")});
}

std::optional<ClipQuery> parse_clip_sequences(std::string_view query) {
  std::optional<std::string_view> value = find_parameter(query, kClipParameterName);
  if (!value) return std::nullopt;
  const std::uint64_t first = parse_directive(kClipParameterName, take_token(*value, '-'));
  const std::uint64_t last = parse_directive(kClipParameterName, *value);
  if (first <= last) return ClipQuery{.first_sequence = first, .last_sequence = last};
  throw RequestError(400, {"bad_request", "clip={}-{}, expected ascending numbers", first, last});
}

Resource parse_playlist_query(Resource resource, std::string_view query) {
  RewindQuery rewind;
  resource.order = delivery::parse_viewer_order(query);
  rewind.clip = resource.kind == ViewerRequest::Kind::kJoin ? parse_clip_times(query)
                                                            : parse_clip_sequences(query);
  bool has_rewind = rewind.clip.has_value();
  while (!query.empty()) {
    std::string_view value = take_token(query, '&');
    resource.omits_parts |= value == kNoPartsParameter;
    resource.is_relative |= value == kRelativeParameter;
    has_rewind |= value == kRewindParameter;
    if (resource.kind == ViewerRequest::Kind::kJoin) {
      if (remove_prefix(value, "token=")) resource.token = value;
      continue;
    }
    const std::string_view name = take_token(value, '=');
    if (name == "_HLS_msn") resource.sequence = parse_directive(name, value);
    if (name == "_HLS_part") resource.part_index = limit_part_index(parse_directive(name, value));
    if (name == "_HLS_skip") rewind.is_delta = value == "YES" || value == "v2";
    if (name == kAdmittingNodeParameterName) resource.admitting_node = value;
    if (name == kMergeParameterName) rewind.merge_number = parse_decimal(value).value_or(0);
  }
  if (has_rewind) resource.rewind = rewind;
  if (resource.part_index && !resource.sequence) {
    throw RequestError(400, {"bad_request", "_HLS_part requires _HLS_msn"});
  }
  return resource;
}

// `path` is relative to the channel.
std::optional<Resource> match_channel_path(std::string_view channel, std::string_view path,
                                           std::string_view query) {
  using Kind = ViewerRequest::Kind;
  if (path == "index.m3u8") {
    return parse_playlist_query({Kind::kJoin, channel, {}, std::nullopt, query}, query);
  }
  if (path == "steering.json") return Resource{Kind::kSteering, channel, {}, std::nullopt, query};
  if (path == "thumbnail.jpg") return Resource{Kind::kThumbnail, channel};
  if (path == "catalog.json") {
    return Resource{
        Kind::kCatalog, channel, {}, std::nullopt, find_parameter(query, "known").value_or("")};
  }
  const std::string_view rendition = take_token(path, '/');
  if (!is_valid_rendition(rendition)) return std::nullopt;
  if (path == "playlist.m3u8") {
    return parse_playlist_query({Kind::kPlaylist, channel, rendition}, query);
  }
  if (path.starts_with("init") && path.ends_with(".mp4")) {
    return Resource{Kind::kInitialization, channel, rendition, std::nullopt, path};
  }
  const auto sequence = parse_canonical_decimal(take_token(path, '.'));
  Resource resource{Kind::kSegment, channel, rendition, sequence};
  if (path.find('.') != std::string_view::npos) {
    const auto part_index = parse_canonical_decimal(take_token(path, '.'));
    if (!part_index) return std::nullopt;
    resource.part_index = limit_part_index(*part_index);
  }
  if (!sequence || (path != "seg" && path != "m4s")) return std::nullopt;
  resource.fragmented_mp4 = path == "m4s";
  return resource;
}

std::optional<Resource> match_path(std::string_view path, std::string_view query) {
  if (remove_prefix(path, "http://") || remove_prefix(path, "https://")) {
    path.remove_prefix(std::min(path.find('/'), path.size()));
  }
  if (!remove_prefix(path, "/live/")) return std::nullopt;
  const std::string_view channel = take_token(path, '/');
  if (!is_valid_name(channel)) return std::nullopt;
  const std::string_view session =
      path.starts_with(delivery::kSessionPrefix) ? take_token(path, '/') : std::string_view();
  std::optional<Resource> resource = match_channel_path(channel, path, query);
  if (!resource) return std::nullopt;
  resource->session = session;
  using Kind = ViewerRequest::Kind;
  if (resource->kind == Kind::kCatalog || resource->kind == Kind::kSegment ||
      resource->kind == Kind::kInitialization) {
    resource->recorder_token =
        find_parameter(query, "recorder").value_or("").substr(0, kMaxQuotedSize);
  }
  return resource;
}

}  // namespace

Method parse_method(std::string_view method) {
  if (method == "GET") return Method::kGet;
  if (method == "HEAD") return Method::kHead;
  if (method == "OPTIONS") return Method::kOptions;
  throw RequestError(405, {"method_not_allowed", "method={}, expected GET, HEAD or OPTIONS",
                           method.substr(0, kMaxQuotedSize)});
}

void parse_field(std::string_view name, std::string_view value, RequestOptions& options) {
  store_field(beast_http::string_to_field(name), value, options);
}

RequestError create_header_size_error() {
  return {431, {"header_too_large", "request header exceeds {} bytes", kMaxHeaderSize}};
}

RequestError create_body_error() {
  return {400, {"bad_request", "request has a body, expected none"}};
}

std::optional<Request> parse_request(std::string_view input) {
  input = input.substr(0, kMaxHeaderSize);
  Request request;
  request.size = input.starts_with("\r\n") ? 2 : 0;  // RFC 9112, section 2.2.
  if (input.size() == request.size || input == "\r") return std::nullopt;
  HeaderParser parser(request);
  error_code error;
  request.size += parser.put(boost::asio::buffer(input.substr(request.size)), error);
  if (error == beast_http::error::need_more) {
    if (input.size() < kMaxHeaderSize) return std::nullopt;
    throw create_header_size_error();
  }
  if (error) throw RequestError(400, {"bad_request", "malformed request: {}", error.message()});
  request.options.method = parse_method(parser.get_method());
  if (!parser.is_done()) throw create_body_error();
  request.options.keep_alive = parser.keep_alive();
  return request;
}

Resource get_resource(const ViewerRequest& request) {
  return {request.kind,        request.channel,        request.rendition,   request.sequence,
          request.query,       request.fragmented_mp4, request.secure,      request.part_index,
          request.omits_parts, request.rewind,         request.is_relative, request.is_authorized,
          request.is_playing,  request.recorder_token};
}

Resource parse_resource(std::string_view target) {
  const std::string_view path = take_token(target, '?');
  if (const auto resource = match_path(path, target)) return *resource;
  throw RequestError(
      404, {"not_found",
            "path={}, expected /play/CHANNEL, /live/CHANNEL/index.m3u8, "
            "/live/CHANNEL/RENDITION/playlist.m3u8 or /live/CHANNEL/RENDITION/N.seg (or N.m4s)",
            path.substr(0, kMaxQuotedSize)});
}

}  // namespace vmesh::http
