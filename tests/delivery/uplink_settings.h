#pragma once

#include <cstdint>

#include "runtime/context.h"

namespace vmesh::delivery {

inline Settings create_uplink_settings(double uplink_bps) {
  Settings settings;
  settings.self.set_uplink_bps(static_cast<std::uint64_t>(uplink_bps));
  return settings;
}

}  // namespace vmesh::delivery
