#include "core/rfc3339.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <chrono>

namespace vmesh {
namespace {

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// In `pattern`, "0" stands for any digit.
bool matches_pattern(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text, pattern, [](char actual, char expected) {
    return expected == '0' ? is_digit(actual) : actual == expected;
  });
}

int parse_digits(std::string_view digits) {
  int value = 0;
  for (const char digit : digits) value = 10 * value + digit - '0';
  return value;
}

// Parses "HH:MM".
std::optional<std::chrono::minutes> parse_minutes(std::string_view text) {
  if (!matches_pattern(text, "00:00") || text.substr(0, 2) > "23" || text[3] > '5') return {};
  return std::chrono::minutes(60 * parse_digits(text.substr(0, 2)) + parse_digits(text.substr(3)));
}

std::optional<std::chrono::minutes> parse_offset(std::string_view text) {
  if (text == "Z" || text == "z") return std::chrono::minutes(0);
  if (!text.starts_with('+') && !text.starts_with('-')) return std::nullopt;
  const auto offset = parse_minutes(text.substr(1));
  return offset && text.starts_with('-') ? -*offset : offset;
}

}  // namespace

std::optional<std::int64_t> parse_rfc3339(std::string_view text) {
  constexpr std::size_t kFixedSize = sizeof "0000-00-00T00:00:00" - 1;
  if (text.size() <= kFixedSize || !matches_pattern(text.substr(0, 10), "0000-00-00") ||
      (text[10] != 'T' && text[10] != 't') || !matches_pattern(text.substr(16, 3), ":00")) {
    return std::nullopt;
  }
  const std::chrono::year_month_day date = std::chrono::year(parse_digits(text.substr(0, 4))) /
                                           parse_digits(text.substr(5, 2)) /
                                           parse_digits(text.substr(8, 2));
  const auto minutes = parse_minutes(text.substr(11, 5));
  const std::chrono::seconds seconds(parse_digits(text.substr(17, 2)));
  text.remove_prefix(kFixedSize);
  std::string fraction;
  if (text.starts_with('.')) {
    fraction.assign(text.begin() + 1, std::find_if_not(text.begin() + 1, text.end(), is_digit));
    if (fraction.empty()) return std::nullopt;
    text.remove_prefix(1 + fraction.size());
  }
  fraction.resize(3, '0');
  const auto offset = parse_offset(text);
  if (!date.ok() || !minutes || seconds.count() > 60 || !offset) return std::nullopt;
  const auto time = std::chrono::sys_days(date) + *minutes + seconds - *offset;
  return std::chrono::milliseconds(time.time_since_epoch()).count() + parse_digits(fraction);
}

std::string format_rfc3339(std::int64_t unix_time_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_time_ms / 1000), unix_time_ms % 1000);
}

}  // namespace vmesh
