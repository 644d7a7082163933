#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/cluster_state.h"

namespace vmesh::control {

// Spaces the repetitions of one sync request to each node. On a slow link the copies would queue in
// front of the answers to the node's reports.
class SyncBackoff {
 public:
  // Returns true, and doubles the node's interval, if the request may be sent now.
  [[nodiscard]] bool try_acquire(const NodeId& node_id, MonotonicTime now);

 private:
  struct Attempt {
    MonotonicTime time = kDistantPast;
    Duration interval{};
  };

  std::map<NodeId, Attempt> attempts_;
};

// Has nodes in kSyncCabinetCount cabinets write a change to their disks, so that it survives a
// power loss in which etcd is lost.
class ChangeSync {
 public:
  // With `membership`, those nodes must also include a quorum of it.
  ChangeSync(ControllerContext& context, const ClusterState& state, pb::DirectoryEntries entries,
             std::optional<pb::Membership> membership);

  // Asks further nodes at intervals. Returns true once enough have answered.
  [[nodiscard]] bool advance_requests();
  // Returns false if `response` answers another request.
  bool handle_response(const NodeId& source, const pb::DirectorySync& response);
  [[nodiscard]] bool lacks_cabinets() const { return synced_cabinets_.size() < kSyncCabinetCount; }

 private:
  void ask_node(const NodeId& node_id);

  ControllerContext& context_;
  const ClusterState& state_;
  pb::ControlMessage request_;
  std::set<std::string> synced_cabinets_;
  std::optional<pb::Membership> membership_;
  std::set<NodeId> synced_ids_;
  bool is_first_round_ = true;
  Throttle request_throttle_;
  SyncBackoff backoff_;
};

}  // namespace vmesh::control
