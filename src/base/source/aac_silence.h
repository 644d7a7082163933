#pragma once

#include <optional>
#include <string_view>

#include "source/aac.h"

namespace vmesh::source {

// Returns a frame that decodes to silence, or nothing for a configuration that AacReader refuses.
[[nodiscard]] std::optional<AacFrame> create_silent_frame(std::string_view audio_specific_config);

}  // namespace vmesh::source
