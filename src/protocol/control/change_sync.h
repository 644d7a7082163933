#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "control/cluster_state.h"

namespace vmesh::control {

// Has nodes in kSyncCabinetCount cabinets write a change to their disks, so that it survives a
// power loss in which etcd is lost.
class ChangeSync {
 public:
  ChangeSync(ControllerContext& context, const ClusterState& state, pb::DirectoryEntries entries);

  // Asks further nodes at intervals. Returns true once enough have answered.
  [[nodiscard]] bool advance_requests();
  void handle_response(const NodeId& source, const pb::DirectorySync& response);

 private:
  ControllerContext& context_;
  const ClusterState& state_;
  pb::ControlMessage request_;
  std::set<std::string> synced_cabinets_;
  Throttle request_throttle_;
};

}  // namespace vmesh::control
