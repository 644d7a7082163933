#pragma once

// Parses viewer requests. Performs no I/O, and allocates only for conditional requests and errors.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "core/error.h"
#include "runtime/viewer.h"
#include "runtime/viewer_order.h"

namespace vmesh::http {

inline constexpr std::size_t kMaxHeaderSize = 16384;  // Includes the request line.

// A request that is answered with `status` and the error's code and message.
class RequestError : public Error {
 public:
  RequestError(int status, Error error) : Error(std::move(error)), status_(status) {}
  [[nodiscard]] int get_status() const { return status_; }

 private:
  int status_;
};

enum class Method : std::uint8_t { kGet, kHead, kOptions };

// "bytes=first-last". Without `first`, `last` is the length of a suffix. At least one is set.
struct ByteRange {
  std::optional<std::uint64_t> first;
  std::optional<std::uint64_t> last;
};

// The parts of a request that decide how a shared response is sent.
struct RequestOptions {
  Method method = Method::kGet;
  bool keep_alive = false;
  bool is_http_1_0 = false;
  bool accepts_gzip = false;
  std::optional<ByteRange> range;  // Empty also for malformed and multiple ranges.
  std::string if_none_match;
  std::string if_range;
  std::string query;  // Of a media playlist, with its "?". The connection sets it.
};

struct Request {
  std::size_t size = 0;     // Bytes consumed from the input.
  std::string_view target;  // Points into the input.
  RequestOptions options;
};

// Parses the first request in `input`, or returns nullopt if it is incomplete. Throws RequestError,
// after which the rest of the input cannot be interpreted.
[[nodiscard]] std::optional<Request> parse_request(std::string_view input);

// The parts of parse_request that HTTP/2 shares. parse_method throws RequestError with status 405.
[[nodiscard]] Method parse_method(std::string_view method);
void parse_field(std::string_view name, std::string_view value, RequestOptions& options);
[[nodiscard]] RequestError create_header_size_error();
[[nodiscard]] RequestError create_body_error();

// The fields of ViewerRequest, as views of a request target.
struct Resource {
  ViewerRequest::Kind kind = ViewerRequest::Kind::kJoin;
  std::string_view channel;
  std::string_view rendition;
  std::optional<Sequence> sequence;
  std::string_view query;
  bool fragmented_mp4 = false;
  bool secure = false;  // Not part of the target: the connection sets it.
  std::optional<PartIndex> part_index;
  bool omits_parts = false;
  std::optional<RewindQuery> rewind;
  bool is_relative = false;
  bool is_authorized = false;         // Not part of the target: ViewerAccess sets it.
  bool is_playing = false;            // Like `secure`.
  std::string_view recorder_token{};  // Of a catalog, a segment or an initialization segment.
  // Only the connection uses these.
  std::string_view admitting_node;
  ViewerOrder order = kUnorderedViewer;
  std::string_view session;               // The path's component, with its prefix.
  std::optional<std::string_view> token;  // Of a join.
};

// The result refers to `request`.
[[nodiscard]] Resource get_resource(const ViewerRequest& request);

// Throws RequestError with status 404 for an unknown path, and 400 for a bad query.
[[nodiscard]] Resource parse_resource(std::string_view target);

}  // namespace vmesh::http
