#include "sim/playlist_parser.h"

#include <boost/algorithm/string/split.hpp>
#include <string_view>
#include <utility>

#include "sim/environment.h"

namespace vmesh::sim {
namespace {

std::vector<std::string> split_lines(const std::string& text) {
  std::vector<std::string> lines;
  boost::split(lines, text, [](char character) { return character == '\n'; });
  require(lines.front() == "#EXTM3U", "P20", "playlist does not start with #EXTM3U: {}", text);
  return lines;
}

}  // namespace

MediaPlaylist parse_media_playlist(const std::string& text) {
  require(text.find("\n#EXT-X-TARGETDURATION:2\n") != std::string::npos, "P20",
          "expected a target duration of 2: {}", text);
  MediaPlaylist playlist;
  std::uint64_t discontinuity_sequence = 0;
  std::string duration;
  PartIndex part_count = 0;
  const auto check_part_uri = [&](const std::string& line) {
    const MediaId part(playlist.first_sequence + playlist.entries.size(), part_count);
    require(line.find(fmt::format("URI=\"{}.{}.seg\"", part.sequence, part.part_index)) !=
                std::string::npos,
            "P4", "{}, expected sequence={}, part_index={}", line, part.sequence, part.part_index);
    return part;
  };
  for (const std::string& line : split_lines(text)) {
    const std::string value = line.substr(line.find(':') + 1);
    if (line.starts_with("#EXT-X-MEDIA-SEQUENCE:")) {
      playlist.first_sequence = std::stoull(value);
    } else if (line.starts_with("#EXT-X-DISCONTINUITY-SEQUENCE:")) {
      discontinuity_sequence = std::stoull(value);
    } else if (line == "#EXT-X-DISCONTINUITY") {
      ++discontinuity_sequence;
    } else if (line == "#EXT-X-ENDLIST") {
      playlist.has_ended = true;
    } else if (line.starts_with("#EXT-X-PART-INF:")) {
      playlist.part_target_s = std::stod(value.substr(value.find('=') + 1));
    } else if (line.starts_with("#EXT-X-PART:DURATION=")) {
      playlist.parts[check_part_uri(line)] = {std::stod(value.substr(value.find('=') + 1)),
                                              line.ends_with("INDEPENDENT=YES"),
                                              discontinuity_sequence};
      ++part_count;
    } else if (line.starts_with("#EXT-X-PRELOAD-HINT:")) {
      check_part_uri(line);
    } else if (line.starts_with("#EXTINF:")) {
      duration = value;
    } else if (!line.empty() && !line.starts_with('#')) {
      const Sequence sequence = playlist.first_sequence + playlist.entries.size();
      require(line.starts_with(fmt::format("{}.seg", sequence)), "P4",
              "uri={}, expected sequence={}", line, sequence);
      require(!duration.empty(), "P20", "uri={} has no EXTINF", line);
      playlist.entries.push_back({sequence, std::exchange(duration, {}), discontinuity_sequence});
      part_count = 0;
    }
  }
  playlist.next_part = {playlist.first_sequence + playlist.entries.size(), part_count};
  return playlist;
}

std::vector<std::string> parse_variant_names(const std::string& text) {
  std::vector<std::string> names;
  for (const std::string& line : split_lines(text)) {
    const std::size_t end = line.find("/playlist.m3u8");
    if (end == std::string::npos) continue;
    const std::size_t begin = line.rfind('/', end - 1) + 1;
    names.push_back(line.substr(begin, end - begin));
  }
  return names;
}

}  // namespace vmesh::sim
