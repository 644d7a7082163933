#pragma once

// The channel and stream key in an RTMP URL or an SRT stream id. The parsers throw
// Error("bad_url"), whose message never quotes the input, since that may hold a key.

#include <string>
#include <string_view>

namespace vmesh::source {

struct PublishAddress {
  std::string channel;
  std::string stream_key;
  std::string masked_key;  // Replaces stream_key if that is the SRT passphrase.
  bool operator==(const PublishAddress&) const = default;
};

// `path` is "live/CHANNEL?key=KEY".
[[nodiscard]] PublishAddress parse_rtmp_path(std::string_view path);

// `stream_id` is "#!::r=CHANNEL,m=publish," and "u=MASKED_KEY" or "s=KEY", in any order, and may
// be percent-encoded. With both, `u` is ignored.
[[nodiscard]] PublishAddress parse_srt_stream_id(std::string_view stream_id);

}  // namespace vmesh::source
