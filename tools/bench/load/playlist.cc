#include "playlist.h"

#include <charconv>
#include <cmath>

namespace vmesh::bench {
namespace {

std::string_view consume_line(std::string_view& text) {
  std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(text.size(), line.size() + 1));
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

// Sets `value` if `line` is `tag` followed by a number.
template <typename Number>
void parse_tag(std::string_view line, std::string_view tag, Number& value) {
  if (line.starts_with(tag)) std::from_chars(line.begin() + tag.size(), line.end(), value);
}

// Returns the value of the attribute that starts with `prefix`, or an empty string.
std::string_view find_attribute(std::string_view line, std::string_view prefix) {
  const std::size_t offset = line.find(prefix);
  if (offset == std::string_view::npos) return {};
  line.remove_prefix(offset + prefix.size());
  return line.substr(0, line.find_first_of(",\""));
}

PartEntry parse_part(std::string_view line) {
  PartEntry part{.uri = std::string(find_attribute(line, "URI=\"")),
                 .is_independent = find_attribute(line, "INDEPENDENT=") == "YES"};
  parse_tag(find_attribute(line, "DURATION="), "", part.duration);
  return part;
}

bool is_uri(std::string_view line) { return !line.empty() && !line.starts_with('#'); }

}  // namespace

Url MediaPlaylist::get_segment_url(const Url& playlist_url, std::int64_t sequence) const {
  if (sequence >= first_sequence && sequence < get_end_sequence()) {
    return playlist_url.resolve_reference(entries[sequence - first_sequence].uri);
  }
  Url url = playlist_url.resolve_reference(std::to_string(sequence) + ".seg");
  url.query = playlist_url.query;
  return url;
}

std::optional<MediaPlaylist> parse_media_playlist(std::string_view text) {
  if (consume_line(text) != "#EXTM3U") return std::nullopt;
  MediaPlaylist playlist;
  PlaylistEntry entry;
  while (!text.empty()) {
    const std::string_view line = consume_line(text);
    if (line == "#EXT-X-ENDLIST") playlist.has_ended = true;
    if (line == "#EXT-X-DISCONTINUITY") ++entry.discontinuity_sequence;
    parse_tag(line, "#EXT-X-DISCONTINUITY-SEQUENCE:", entry.discontinuity_sequence);
    parse_tag(line, "#EXT-X-MEDIA-SEQUENCE:", playlist.first_sequence);
    parse_tag(line, "#EXT-X-TARGETDURATION:", playlist.target_duration);
    parse_tag(line, "#EXTINF:", entry.duration);
    parse_tag(line, "#EXT-X-PART-INF:PART-TARGET=", playlist.part_target);
    if (line.starts_with("#EXT-X-PART:")) {
      playlist.parts[playlist.get_end_part()] = parse_part(line);
      ++playlist.open_part_count;
    }
    if (!is_uri(line)) continue;
    playlist.open_part_count = 0;
    if (entry.duration <= 0 || std::llround(entry.duration) > playlist.target_duration) {
      return std::nullopt;
    }
    entry.uri = line;
    playlist.entries.push_back(entry);
    entry.duration = 0;
  }
  if (playlist.target_duration <= 0) return std::nullopt;
  return playlist;
}

MultivariantPlaylist parse_multivariant_playlist(std::string_view text, const Url& base) {
  MultivariantPlaylist playlist;
  if (consume_line(text) != "#EXTM3U") return playlist;
  std::string_view stream_tag;
  while (!text.empty()) {
    const std::string_view line = consume_line(text);
    if (line.starts_with("#EXT-X-CONTENT-STEERING:")) {
      playlist.steering_url = base.resolve_reference(find_attribute(line, "SERVER-URI=\""));
    }
    if (line.starts_with("#EXT-X-STREAM-INF:")) stream_tag = line;
    if (!is_uri(line)) continue;
    if (stream_tag.empty()) return {};
    playlist.variants.push_back(
        {base.resolve_reference(line), std::string(find_attribute(stream_tag, "PATHWAY-ID=\""))});
    stream_tag = {};
  }
  return playlist;
}

}  // namespace vmesh::bench
