#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "control/cluster_state.h"

namespace vmesh::control {

// Decides whether the store is as new as the fleet. Until it is verified, a controller changes no
// node or channel, and gives nodes no entries.
//
// A store that is behind a version that any process knows was restored or emptied. The verifier
// then starts a new era. Each node uploads its directory when it learns of that era, and the store
// keeps the highest version of each entry.
//
// Two stores that run at once would each find the other's era, without end. The verifier therefore
// fences a store that the fleet has replaced, or whose eras are overtaken repeatedly. See
// journal/etcd-restore.md.
class StoreVerifier {
 public:
  StoreVerifier(ControllerContext& context, ClusterState& state)
      : context_(context), state_(state), start_time_(context.get_time()) {}

  // Call after each change of the mirror, and at each tick.
  void update_verification();
  // Continues the count of eras of the verifier of a discarded mirror.
  void inherit_history(const StoreVerifier& predecessor);
  // Lets the next verification proceed without most cabinets, on an operator's decision.
  void waive_majority() { is_majority_waived_ = true; }

 private:
  // The store must have `version` once `barrier` has passed.
  struct Check {
    Version version = 0;
    std::uint64_t barrier = 0;
  };

  [[nodiscard]] bool has_heard_fleet() const;
  void start_era(Version fleet_version);
  void fence_store(std::string_view cause);

  ControllerContext& context_;
  ClusterState& state_;
  const MonotonicTime start_time_;
  std::optional<Check> check_;
  int started_era_count_ = 0;  // Since the store last lost a write.
  bool has_found_rollback_ = false;
  bool is_majority_waived_ = false;
};

}  // namespace vmesh::control
