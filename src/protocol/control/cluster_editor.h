#pragma once

#include <optional>

#include "control/admin_operation.h"
#include "control/cluster_state.h"
#include "control/store_verifier.h"

namespace vmesh::control {

// Changes the nodes and the store as a whole.
class ClusterEditor {
 public:
  ClusterEditor(ControllerContext& context, ClusterState& state, StoreVerifier& verifier)
      : context_(context), state_(state), verifier_(verifier) {}

  // Finishes a lifecycle request that another controller has accepted and abandoned.
  void resume_lifecycle_change();
  std::optional<AdminReply> advance_acceptance(const AdminOperation& operation);
  std::optional<AdminReply> advance_lifecycle_change(const AdminOperation& operation);
  std::optional<AdminReply> advance_upgrade();
  std::optional<AdminReply> advance_restoration(Restoration& restoration);

 private:
  // Starts the writes of the last accepted lifecycle request. Returns true if none is left.
  bool finish_lifecycle_change();

  ControllerContext& context_;
  ClusterState& state_;
  StoreVerifier& verifier_;
  Revision finished_lifecycle_revision_ = 0;
};

}  // namespace vmesh::control
