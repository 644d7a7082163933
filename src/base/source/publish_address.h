#pragma once

// The channel and stream key in an RTMP URL or an SRT stream id. The parsers throw
// Error("bad_url"), whose message never quotes the input, since that may hold a key.

#include <string>
#include <string_view>

namespace vmesh::source {

struct PublishAddress {
  std::string channel;
  std::string stream_key;
  std::string srt_token;      // Replaces stream_key on an encrypted SRT connection.
  std::string role = "main";  // Or "backup".
  bool operator==(const PublishAddress&) const = default;
};

// `path` is "live/CHANNEL?key=KEY", and may have "&role=backup".
[[nodiscard]] PublishAddress parse_rtmp_path(std::string_view path);

// `stream_id` is "#!::r=CHANNEL,m=publish," and "u=TOKEN" or "s=KEY", in any order, and may
// be percent-encoded. With both, `u` is ignored. It may have "role=backup".
[[nodiscard]] PublishAddress parse_srt_stream_id(std::string_view stream_id);

[[nodiscard]] std::string format_srt_stream_id(std::string_view channel, std::string_view token);

}  // namespace vmesh::source
