#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vmesh {

// Returns {"code", "message"}, plus "retryable" if it is set. Replaces invalid UTF-8.
[[nodiscard]] std::string format_error_json(std::string_view code, std::string_view message,
                                            std::optional<bool> retryable = std::nullopt);

}  // namespace vmesh
