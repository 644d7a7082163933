#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "core/ids.h"

namespace vmesh::delivery {

// What a steering server knows of one channel's delivery set. Any thread may use it.
struct SteeringPlan {
  // Moves viewers back into a set that has shrunk.
  struct Relocation {
    NodeId node_id;  // A member with room, and its backup.
    NodeId backup_id;
    std::vector<NodeId> kept_ids;  // Sorted. The viewers of these nodes stay.
  };

  std::vector<NodeId> backup_ids;  // Members in distinct cabinets, in order of preference.
  std::optional<Relocation> relocation;
  // The viewers for which that member still has a reservation. The only field that changes.
  mutable std::atomic<int> relocation_count = 0;
};
using SteeringPlanPointer = std::shared_ptr<const SteeringPlan>;

}  // namespace vmesh::delivery
