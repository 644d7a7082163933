#pragma once

// A player that hears nothing for its timeout reconnects elsewhere, which costs a congested fleet
// several times as much as the request. While a response waits for a barrier there, the server
// therefore sends the start of its status line, one byte at a time.

#include <string_view>

#include "core/time.h"

namespace vmesh::delivery {

inline constexpr std::string_view kProgressBytes = "HTTP/1.1 ";

// Returns the time until the next byte. A new connection has used part of its client's timeout.
[[nodiscard]] constexpr Duration get_progress_delay(bool is_first_of_connection) {
  return is_first_of_connection ? 300ms : 600ms;
}

}  // namespace vmesh::delivery
