#pragma once

#include <string_view>

#include "http/response.h"

namespace vmesh::http {

// Returns the response to the request target /play/CHANNEL, or to a file under /assets/ that this
// page loads. Returns null for any other target. Thread-safe.
[[nodiscard]] ResponsePointer find_player_response(std::string_view target);

}  // namespace vmesh::http
