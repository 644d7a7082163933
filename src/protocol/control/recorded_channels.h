#pragma once

#include <string>

#include "control/channel_page.h"

namespace vmesh::control {

// The body of GET /v1/recorded-channels. Unless `is_complete`, a channel that it lacks may exist.
[[nodiscard]] std::string format_recorded_channels(const StoreMirror& mirror,
                                                   const PageRequest& request, bool is_complete);

}  // namespace vmesh::control
