#pragma once

// H.264 parameter sets (ITU-T H.264, 7.3.2). Each argument is one NAL unit with its header.
// Functions throw Error("bad_message").

#include <cstdint>
#include <string_view>

namespace vmesh::source {

struct SequenceParameters {
  std::uint32_t width = 0;  // After cropping.
  std::uint32_t height = 0;
  bool has_format_fields = false;  // The profile, High or above, codes the three fields below.
  std::uint32_t chroma_format = 1;
  std::uint32_t luma_extra_bits = 0;  // The bit depth minus 8.
  std::uint32_t chroma_extra_bits = 0;
};

[[nodiscard]] SequenceParameters parse_sps(std::string_view unit);
[[nodiscard]] std::uint32_t parse_pps_id(std::string_view unit);

}  // namespace vmesh::source
