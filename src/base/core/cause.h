#pragma once

#include <string>

#include "proto/log.pb.h"

namespace vmesh {

// Returns the name in records, events and metrics: "lease_expired" for CAUSE_LEASE_EXPIRED.
[[nodiscard]] std::string get_cause_name(pb::Cause cause);

// True if the previous holder failed or had to move, so that the log waited for a new one.
[[nodiscard]] constexpr bool is_failover_cause(pb::Cause cause) {
  return cause == pb::CAUSE_LEASE_EXPIRED || cause == pb::CAUSE_NO_PROGRESS ||
         cause == pb::CAUSE_CPU_OVERLOAD || cause == pb::CAUSE_DEGRADED_LINK ||
         cause == pb::CAUSE_DRAIN || cause == pb::CAUSE_REBALANCE || cause == pb::CAUSE_PREEMPTED;
}

}  // namespace vmesh
