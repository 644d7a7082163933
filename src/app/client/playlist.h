#pragma once

// Reads the parts of HLS playlists that the reference viewer needs. Each function throws
// Error "bad_playlist".

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"
#include "net/http_client.h"

namespace vmesh::client {

struct Variant {
  std::string rendition;
  std::optional<net::HttpAddress> address;  // Empty for a relative URL.
  std::string query;                        // Without "?". Marks an admitted viewer.
  std::string session;  // The component before the rendition, with its "/". Empty if it is public.
};

struct MediaPlaylist {
  Sequence first_sequence = 0;
  std::vector<std::string> uris;
  bool is_ended = false;

  [[nodiscard]] Sequence get_end_sequence() const { return first_sequence + uris.size(); }
};

[[nodiscard]] std::vector<Variant> parse_multivariant_playlist(std::string_view text);

// Also checks that the URI of segment N is N.seg. Throws Error "codec_mismatch" for real video.
[[nodiscard]] MediaPlaylist parse_media_playlist(std::string_view text);

}  // namespace vmesh::client
