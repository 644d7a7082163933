#include "client/ladder.h"

#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <string>
#include <vector>

#include "core/channel.h"
#include "core/error.h"

namespace vmesh::client {
namespace {

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> parts;
  return boost::split(parts, text, [=](char character) { return character == separator; });
}

std::uint64_t parse_field(const std::string& entry, std::string_view name, std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end()) {
    throw Error("bad_ladder", "entry \"{}\" has {}=\"{}\", expected a non-negative integer", entry,
                name, text);
  }
  return value;
}

}  // namespace

nlohmann::json parse_ladder(std::string_view text) {
  nlohmann::json ladder = nlohmann::json::array();
  for (const std::string& entry : split_text(text, ',')) {
    const std::vector<std::string> fields = split_text(entry, ':');
    if (fields.size() < 2 || fields.size() > 3 || !is_valid_name(fields[0])) {
      throw Error("bad_ladder",
                  "entry is \"{}\", expected name:bitrate_bps[:cpu_us_per_frame] with a name that "
                  "matches {}",
                  entry, kNamePattern);
    }
    ladder.push_back(
        {{"name", fields[0]}, {"bitrate_bps", parse_field(entry, "bitrate_bps", fields[1])}});
    if (fields.size() == 3)
      ladder.back()["cpu_us_per_frame"] = parse_field(entry, "cpu_us_per_frame", fields[2]);
  }
  return ladder;
}

}  // namespace vmesh::client
