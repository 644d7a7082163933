#pragma once

// The names and values of a channel's settings in the admin API, by the numbers of their enums.

#include <array>
#include <string_view>

namespace vmesh::control {

inline constexpr std::array<std::string_view, 8> kSettingNames = {
    "priority", "transcoding", "transcode_min_viewers", "playback", "suspended", "record",
    "ladder",   "low_latency"};
inline constexpr std::array<std::string_view, 3> kPriorityNames = {"normal", "high", "low"};
inline constexpr std::array<std::string_view, 2> kTranscodingNames = {"always", "on_demand"};
inline constexpr std::array<std::string_view, 2> kPlaybackNames = {"public", "signed"};

}  // namespace vmesh::control
