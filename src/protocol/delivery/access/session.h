#pragma once

// The credential that a join gives to a viewer of a signed channel. It is a component of the path,
// as in /live/CHANNEL/_SESSION/720p/5.m4s, so relative URIs inherit it, and media playlists are
// the same for all viewers.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/ids.h"

namespace vmesh::delivery {

inline constexpr char kSessionPrefix = '_';  // No rendition's name starts with it.

struct Session {
  std::uint64_t key_serial = 0;
  std::uint64_t viewer_digest = 0;
  std::array<unsigned char, 16> tag{};
  bool operator==(const Session&) const = default;
};

// What a session is valid for.
struct SessionScope {
  std::string_view channel;
  ChannelId creation_id = 0;
};

[[nodiscard]] Session create_session(std::string_view secret, SessionScope scope,
                                     std::uint64_t key_serial, std::uint64_t viewer_digest);
[[nodiscard]] bool is_authentic(const Session& session, std::string_view secret,
                                SessionScope scope);

// The text starts with kSessionPrefix, and has no "/".
[[nodiscard]] std::string format_session(const Session& session);
[[nodiscard]] std::optional<Session> parse_session(std::string_view text);

// Inserts `session` after each "/live/CHANNEL/" in a playlist, a steering manifest or a URL.
[[nodiscard]] std::string add_session_to_absolute_urls(std::string_view text,
                                                       std::string_view channel,
                                                       const Session& session);
// Puts `session` before each relative URI of a multivariant playlist.
[[nodiscard]] std::string add_session_to_relative_uris(std::string_view playlist,
                                                       const Session& session);

}  // namespace vmesh::delivery
