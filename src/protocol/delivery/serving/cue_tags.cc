#include "delivery/serving/cue_tags.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cctype>
#include <string_view>

namespace vmesh::delivery {
namespace {

// A quoted string has no escapes, and players substitute "{$name}" in it.
std::string encode_id(std::string_view id) {
  constexpr std::string_view kPunctuation = "-._~:/@ ";
  std::string text;
  for (const char character : id) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_plain = (byte < 0x80 && std::isalnum(byte) != 0) ||
                          kPunctuation.find(character) != std::string::npos;
    text += is_plain ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return text;
}

std::string format_seconds(std::int64_t duration_ms) {
  return fmt::format("{:.3f}", static_cast<double>(std::max<std::int64_t>(duration_ms, 0)) / 1000);
}

// Returns nothing for a duration of 0, which is unknown.
std::string format_planned_duration(std::string_view prefix, const pb::AdBreak& ad_break) {
  if (ad_break.planned_duration_ms() == 0) return {};
  return std::string(prefix) + format_seconds(ad_break.planned_duration_ms());
}

std::string format_range(const pb::AdBreak& ad_break, const std::string& duration,
                         std::string_view section_name, const std::string& section) {
  std::string text =
      fmt::format(R"(#EXT-X-DATERANGE:ID="{}",START-DATE="{}"{})", encode_id(ad_break.id()),
                  format_date(ad_break.start_unix_time_ms()), duration);
  if (!section.empty()) text += fmt::format(",{}=0x", section_name);
  for (const unsigned char byte : section) text += fmt::format("{:02X}", byte);
  return text + '\n';
}

std::string format_start(const pb::AdBreak& ad_break) {
  return format_range(ad_break, format_planned_duration(",PLANNED-DURATION=", ad_break),
                      "SCTE35-OUT", ad_break.out_section());
}

std::string format_end(const pb::AdBreak& ad_break) {
  return format_range(
      ad_break,
      ",DURATION=" + format_seconds(ad_break.end_unix_time_ms() - ad_break.start_unix_time_ms()),
      "SCTE35-IN", ad_break.in_section());
}

bool ends_before(const pb::AdBreak& ad_break, Sequence sequence) {
  return ad_break.has_end_sequence() && ad_break.end_sequence() < sequence;
}

}  // namespace

std::string format_date(std::int64_t unix_time_ms) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(unix_time_ms / 1000),
                     unix_time_ms % 1000);
}

std::string format_earlier_ranges(const pb::LiveEdge& live_edge, Sequence first, Sequence next) {
  std::string text;
  for (const pb::AdBreak& ad_break : live_edge.ad_breaks()) {
    if (ad_break.start_sequence() >= next || ends_before(ad_break, first)) continue;
    text += format_start(ad_break);
    if (ends_before(ad_break, next)) text += format_end(ad_break);
  }
  return text;
}

std::string format_cue_tags(const pb::LiveEdge& live_edge, Sequence sequence,
                            std::int64_t unix_time_ms) {
  std::string ends;
  std::string text;
  for (const pb::AdBreak& ad_break : live_edge.ad_breaks()) {
    if (ad_break.start_sequence() > sequence || ends_before(ad_break, sequence)) continue;
    if (ends_before(ad_break, sequence + 1)) {
      ends += format_end(ad_break) + (ad_break.is_nested() ? "" : "#EXT-X-CUE-IN\n");
    } else if (ad_break.start_sequence() == sequence) {
      text += format_start(ad_break);
      if (!ad_break.is_nested())
        text += fmt::format("#EXT-X-CUE-OUT{}\n", format_planned_duration(":", ad_break));
    } else if (!ad_break.is_nested()) {
      text += fmt::format("#EXT-X-CUE-OUT-CONT:ElapsedTime={}{}\n",
                          format_seconds(unix_time_ms - ad_break.start_unix_time_ms()),
                          format_planned_duration(",Duration=", ad_break));
    }
  }
  return ends + text;
}

}  // namespace vmesh::delivery
