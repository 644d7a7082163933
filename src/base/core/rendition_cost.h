#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/directory.pb.h"

namespace vmesh {

// The part of an H.264 rendition's cpu_us_per_frame that decodes a 1080p input.
inline constexpr std::uint32_t kDecoderCpuUsPerFrame = 8000;

// True for a rendition that decodes the input. Those of one channel on one node share a decoder.
[[nodiscard]] inline bool has_decoder(const pb::RenditionConfig& rendition) {
  return rendition.width() != 0;
}

// `shares_decoder` says that the cost of another rendition includes the decoder.
[[nodiscard]] inline std::uint32_t get_cpu_us_per_frame(const pb::RenditionConfig& rendition,
                                                        bool shares_decoder) {
  const std::uint32_t cost_us = rendition.cpu_us_per_frame();
  return shares_decoder ? cost_us - std::min(cost_us, kDecoderCpuUsPerFrame) : cost_us;
}

}  // namespace vmesh
