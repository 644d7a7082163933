#pragma once

#include <string>

#include "proto/log.pb.h"

namespace vmesh {

// Returns the name in records, events and metrics: "lease_expired" for CAUSE_LEASE_EXPIRED.
[[nodiscard]] std::string get_cause_name(pb::Cause cause);

}  // namespace vmesh
