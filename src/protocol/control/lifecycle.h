#pragma once

// An operator's requests to drain, remove or reactivate nodes.

#include <optional>
#include <set>
#include <string>

#include "control/repair.h"
#include "control/store_mirror.h"
#include "core/error.h"

namespace vmesh::control {

struct LifecycleChange {
  std::set<NodeId> node_ids;
  pb::Lifecycle lifecycle = pb::LIFECYCLE_ACTIVE;
};

// The names are "active", "drained", "removing" and "removed".
[[nodiscard]] std::string_view get_lifecycle_name(pb::Lifecycle lifecycle);

// Throws Error("bad_request").
[[nodiscard]] LifecycleChange parse_lifecycle_request(const std::string& body);

// Returns "unknown_node", or "insufficient_cabinets" if too few nodes would stay in service.
[[nodiscard]] std::optional<Error> check_lifecycle_change(const LifecycleChange& change,
                                                          const StoreMirror& mirror);

// Returns nothing if `record` already has `lifecycle`, or is a removed node that is not
// reactivated.
[[nodiscard]] std::optional<RepairStep> set_lifecycle(pb::NodeRecord& record,
                                                      pb::Lifecycle lifecycle);

}  // namespace vmesh::control
