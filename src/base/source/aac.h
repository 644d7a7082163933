#pragma once

// AAC headers (ISO/IEC 14496-3). Functions throw Error "bad_message" or "unsupported_codec".

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace vmesh::source {

struct AacFormat {
  std::string audio_specific_config;
  std::uint32_t sample_rate = 0;  // For HE-AAC, that of the core codec.
  std::uint32_t channel_count = 0;
  std::uint32_t frame_sample_count = 0;
  bool operator==(const AacFormat&) const = default;
};

[[nodiscard]] AacFormat parse_audio_specific_config(std::string_view bytes);

struct AdtsFrame {
  AacFormat format;
  std::string_view data;  // Without the header.
};

// Removes one frame from the front of `input`. Returns nothing if no complete frame starts there.
[[nodiscard]] std::optional<AdtsFrame> parse_adts_frame(std::string_view& input);

}  // namespace vmesh::source
