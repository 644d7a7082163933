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
// keeps the latest change of each field.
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
  // An operator's decision that the nodes which are not heard are lost, or do not exist.
  void accept_store();
  // `node_id` has read its own record in the store's era, and the mirror lacks that record.
  void report_missing_node(const NodeId& node_id) {
    missing_node_ = {node_id, state_.get_mirror().get_era()};
  }
  // Returns true if the store's era is above that of `version`, which a backup has. Otherwise
  // starts such an era, in which the nodes of the backup's cluster upload when they return.
  [[nodiscard]] bool ensure_era_above(Version version);
  // True while the store has no channel and may be an emptied one, which only nodes with new disks
  // have verified. Nodes can register, but the absence of a channel proves nothing.
  [[nodiscard]] bool is_bootstrapping() const { return is_bootstrapping_; }
  // True if the absence of a record proves that no client was told of it: the store is verified,
  // and has enough uploads of its era, or an operator has given up the others.
  [[nodiscard]] bool is_store_complete() const;

 private:
  // The store must have `version`, and `node_id` unless it is empty, once `barrier` has passed.
  // A later era makes every node upload its record, so it is then no evidence.
  struct MissingNode {
    NodeId id;
    StoreEra era = 0;
  };
  struct Check {
    Version version = 0;
    MissingNode node;
    std::uint64_t barrier = 0;
  };

  [[nodiscard]] bool is_store_behind(const Check& check) const;
  [[nodiscard]] bool has_expected_cabinets() const;
  [[nodiscard]] bool has_node_beside_each_controller() const;
  void update_bootstrap();
  [[nodiscard]] bool hears_enough_nodes() const;
  void write_era(StoreEra era_count);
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
  bool has_reported_fence_ = false;
  MissingNode missing_node_;
  bool is_bootstrapping_ = true;
  std::optional<MonotonicTime> bootstrap_deadline_;
  Throttle bootstrap_throttle_;
  Throttle upload_scan_throttle_;
};

}  // namespace vmesh::control
