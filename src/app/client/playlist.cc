#include "client/playlist.h"

#include <charconv>
#include <filesystem>
#include <sstream>

#include "core/error.h"
#include "delivery/access/session.h"

namespace vmesh::client {
namespace {

constexpr std::string_view kSequenceTag = "#EXT-X-MEDIA-SEQUENCE:";
constexpr std::string_view kSchemeEnd = "://";

// Omits empty lines.
std::vector<std::string> split_lines(std::string_view text) {
  if (!text.starts_with("#EXTM3U")) {
    throw Error("bad_playlist", "the playlist starts with \"{:.20}\", expected #EXTM3U", text);
  }
  std::vector<std::string> lines;
  std::istringstream stream{std::string(text)};
  for (std::string line; std::getline(stream, line);) {
    if (line.ends_with('\r')) line.pop_back();
    if (!line.empty()) lines.push_back(line);
  }
  return lines;
}

Variant parse_variant(std::string_view url) {
  Variant variant;
  if (const std::size_t query_start = url.find('?'); query_start != std::string_view::npos) {
    variant.query = url.substr(query_start + 1);
    url = url.substr(0, query_start);
  }
  variant.rendition = std::filesystem::path(url).parent_path().filename();
  if (variant.rendition.empty() || !url.ends_with("/playlist.m3u8")) {
    throw Error("bad_playlist", "variant URL is {}, expected RENDITION/playlist.m3u8", url);
  }
  const std::string parent = std::filesystem::path(url).parent_path().parent_path().filename();
  if (parent.starts_with(delivery::kSessionPrefix)) variant.session = parent + '/';
  if (const std::size_t scheme_size = url.find(kSchemeEnd); scheme_size != std::string_view::npos) {
    url.remove_prefix(scheme_size + kSchemeEnd.size());
    variant.address = net::parse_http_address(url.substr(0, url.find('/')));
  }
  return variant;
}

}  // namespace

std::vector<Variant> parse_multivariant_playlist(std::string_view text) {
  std::vector<Variant> variants;
  for (const std::string& line : split_lines(text)) {
    if (line[0] != '#') variants.push_back(parse_variant(line));
  }
  if (variants.empty()) throw Error("bad_playlist", "the multivariant playlist has no variant");
  return variants;
}

MediaPlaylist parse_media_playlist(std::string_view text) {
  MediaPlaylist playlist;
  for (const std::string& line : split_lines(text)) {
    if (line.starts_with(kSequenceTag)) {
      const std::string_view value = std::string_view(line).substr(kSequenceTag.size());
      std::uint64_t sequence = 0;
      const auto [end, error] = std::from_chars(value.begin(), value.end(), sequence);
      playlist.first_sequence = sequence;
      if (error != std::errc{} || end != value.end()) {
        throw Error("bad_playlist", "cannot parse {}", line);
      }
    } else if (line == "#EXT-X-ENDLIST") {
      playlist.is_ended = true;
    } else if (line.starts_with("#EXT-X-MAP:")) {
      throw Error("codec_mismatch",
                  "the channel has codec=h264, expected synthetic; open /play/CHANNEL at a node");
    } else if (line[0] != '#') {
      if (line.substr(0, line.find('?')) != fmt::format("{}.seg", playlist.get_end_sequence())) {
        throw Error("bad_playlist", "sequence={} has URI {}", playlist.get_end_sequence(), line);
      }
      playlist.uris.push_back(line);
    }
  }
  return playlist;
}

}  // namespace vmesh::client
