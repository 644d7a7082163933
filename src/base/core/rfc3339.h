#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace vmesh {

// Returns the Unix time in milliseconds of a date-time such as 2027-01-10T14:00:00.5+01:00.
[[nodiscard]] std::optional<std::int64_t> parse_rfc3339(std::string_view text);

// In UTC, with milliseconds. Requires unix_time_ms >= 0.
[[nodiscard]] std::string format_rfc3339(std::int64_t unix_time_ms);

}  // namespace vmesh
