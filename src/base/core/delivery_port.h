#pragma once

#include <cstdint>

#include "proto/directory.pb.h"

namespace vmesh {

// A node without a delivery_port, in its configuration or in its saved entry, has the port 100
// above its peer_port, or 100 below if there is none above.
[[nodiscard]] inline std::uint16_t get_delivery_port(const pb::NodeInfo& node) {
  constexpr std::uint32_t kOffset = 100;
  if (node.delivery_port() != 0) return static_cast<std::uint16_t>(node.delivery_port());
  const std::uint32_t port = node.peer_port();
  return static_cast<std::uint16_t>(port + kOffset <= UINT16_MAX ? port + kOffset : port - kOffset);
}

}  // namespace vmesh
