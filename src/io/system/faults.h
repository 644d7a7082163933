#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "core/time.h"

namespace vmesh::net {

// The faults that one process emulates. The default value emulates none.
struct EmulatedFaults {
  bool drops_inbound = false;
  bool drops_outbound = false;
  std::set<std::string> except_hosts;  // Peers that the two flags above do not affect.
  bool freezes_clients = false;        // Viewer and ingest traffic stops silently.

  bool disk_full = false;
  bool disk_fails_sync = false;
  bool disk_fails_read = false;
  std::uint32_t disk_iops = 0;  // 0 is unlimited.
  bool hangs_encoders = false;
};

// Parses the body of POST /v1/faults. Throws Error("bad_request") that names the invalid field.
[[nodiscard]] EmulatedFaults parse_faults(std::string_view json);

}  // namespace vmesh::net
