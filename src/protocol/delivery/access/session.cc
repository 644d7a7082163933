#include "delivery/access/session.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>

#include "core/error.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kTextSize = 1 + 2 * sizeof(Session);

// Removes the hexadecimal digits of `value` from `text`.
template <typename Integer>
bool take_hex(std::string_view& text, Integer& value) {
  const char* start = text.data();
  const char* end = start + 2 * sizeof value;
  const bool is_valid = std::from_chars(start, end, value, 16).ptr == end;
  text.remove_prefix(2 * sizeof value);
  return is_valid;
}

}  // namespace

Session create_session(std::string_view secret, SessionScope scope, std::uint64_t key_serial,
                       std::uint64_t viewer_digest) {
  const std::string message = fmt::format("session {} {:x} {:x} {:x}", scope.channel,
                                          scope.creation_id, key_serial, viewer_digest);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(), digest.data(),
           nullptr) == nullptr) {
    throw Error("internal", "HMAC of a session of channel={} failed", scope.channel);
  }
  Session session{key_serial, viewer_digest};
  std::copy_n(digest.begin(), session.tag.size(), session.tag.begin());
  return session;
}

bool is_authentic(const Session& session, std::string_view secret, SessionScope scope) {
  const Session expected = create_session(secret, scope, session.key_serial, session.viewer_digest);
  return CRYPTO_memcmp(expected.tag.data(), session.tag.data(), session.tag.size()) == 0;
}

std::string format_session(const Session& session) {
  return fmt::format("{}{:016x}{:016x}{:02x}", kSessionPrefix, session.key_serial,
                     session.viewer_digest, fmt::join(session.tag, ""));
}

std::optional<Session> parse_session(std::string_view text) {
  if (text.size() != kTextSize || text.front() != kSessionPrefix) return std::nullopt;
  text.remove_prefix(1);
  Session session;
  const bool is_valid =
      take_hex(text, session.key_serial) && take_hex(text, session.viewer_digest) &&
      std::ranges::all_of(session.tag, [&](unsigned char& byte) { return take_hex(text, byte); });
  return is_valid ? std::optional(session) : std::nullopt;
}

std::string add_session_to_absolute_urls(std::string_view text, std::string_view channel,
                                         const Session& session) {
  const std::string path = fmt::format("/live/{}/", channel);
  return boost::replace_all_copy(std::string(text), path, path + format_session(session) + '/');
}

std::string add_session_to_relative_uris(std::string_view playlist, const Session& session) {
  constexpr std::string_view kAttribute = "URI=\"";
  const std::string prefix = format_session(session) + '/';
  std::string result;
  while (!playlist.empty()) {
    std::string_view line = playlist.substr(0, std::min(playlist.find('\n'), playlist.size()) + 1);
    playlist.remove_prefix(line.size());
    const std::size_t attribute = line.find(kAttribute);
    const bool is_uri_line = !line.starts_with('#') && line != "\n";
    if ((is_uri_line || attribute != std::string_view::npos) &&
        line.find("://") == std::string_view::npos) {
      const std::size_t start = is_uri_line ? 0 : attribute + kAttribute.size();
      result.append(line.substr(0, start)).append(prefix);
      line.remove_prefix(start);
    }
    result += line;
  }
  return result;
}

}  // namespace vmesh::delivery
