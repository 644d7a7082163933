#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace vmesh::client {

inline constexpr std::string_view kDefaultLadder =
    "720p:3000000:16000,480p:1500000:8000,360p:750000:5000";

// Converts "name:bitrate_bps:cpu_us_per_frame,..." to the "ladder" of POST /v1/channels. Throws
// Error "bad_ladder" on a syntax error. The controller checks the ranges.
[[nodiscard]] nlohmann::json parse_ladder(std::string_view text);

}  // namespace vmesh::client
