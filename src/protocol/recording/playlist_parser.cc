#include "recording/playlist_parser.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "core/digest.h"
#include "core/error.h"
#include "core/rfc3339.h"

namespace vmesh::recording {
namespace {

// They describe the live playlist, and no segment.
constexpr std::array<std::string_view, 5> kPlaylistTags = {
    "#EXTM3U", "#EXT-X-VERSION", "#EXT-X-TARGETDURATION", "#EXT-X-SERVER-CONTROL",
    "#EXT-X-ENDLIST"};

template <typename Value>
Value require_value(std::optional<Value> value, std::string_view line) {
  if (!value) throw Error("bad_playlist", "line={:?} is malformed", line.substr(0, 200));
  return *value;
}

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc()) return std::nullopt;
  return number;
}

std::optional<std::string_view> find_quoted_text(std::string_view text) {
  const std::size_t begin = text.find('"');
  if (begin == text.rfind('"')) return std::nullopt;
  return text.substr(begin + 1, text.rfind('"') - begin - 1);
}

}  // namespace

std::vector<ListedSegment> parse_media_playlist(std::string_view text) {
  std::vector<ListedSegment> segments;
  ListedSegment next;
  pb::RecordedSegment& segment = next.segment;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const std::string_view tag = line.substr(0, line.find(':'));
    const std::string_view value = line.substr(std::min(tag.size() + 1, line.size()));
    if (!line.starts_with('#')) {
      segment.set_sequence(require_value(parse_number<std::uint64_t>(line), line));
      segments.push_back(next);
      segment.clear_tags();
      if (segment.unix_time_ms() != 0) {
        segment.set_unix_time_ms(segment.unix_time_ms() + segment.duration_ms());
      }
    } else if (tag == "#EXTINF") {
      segment.set_duration_ms(std::lround(1000 * require_value(parse_number<double>(value), line)));
    } else if (tag == "#EXT-X-DISCONTINUITY-SEQUENCE") {
      segment.set_discontinuity_sequence(require_value(parse_number<std::uint64_t>(value), line));
    } else if (tag == "#EXT-X-DISCONTINUITY") {
      segment.set_discontinuity_sequence(segment.discontinuity_sequence() + 1);
    } else if (tag == "#EXT-X-PROGRAM-DATE-TIME") {
      segment.set_unix_time_ms(require_value(parse_rfc3339(value), line));
    } else if (tag == "#EXT-X-MAP") {
      next.initialization_name = require_value(find_quoted_text(value), line);
      segment.set_initialization_id(compute_hash(next.initialization_name) | 1);
    } else if (tag != "#EXT-X-MEDIA-SEQUENCE" && std::ranges::count(kPlaylistTags, tag) == 0) {
      segment.mutable_tags()->append(line).append(1, '\n');
    }
  }
  return segments;
}

}  // namespace vmesh::recording
