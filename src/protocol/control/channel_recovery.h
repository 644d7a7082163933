#pragma once

#include <optional>

#include "control/admin_operation.h"
#include "control/channel_creator.h"
#include "control/cluster_state.h"

namespace vmesh::control {

// Continues a channel that has no quorum: by a merge, or in a new generation.
class ChannelRecovery {
 public:
  ChannelRecovery(ControllerContext& context, ClusterState& state, ChannelCreator& creator)
      : context_(context), state_(state), creator_(creator) {}

  std::optional<AdminReply> advance_recovery(AdminOperation& operation,
                                             const pb::ChannelRecord* stored);

 private:
  // Once the replicas' answers show that `stored` cannot continue, seals its membership if two
  // disks are intact, and otherwise sets operation.target.
  std::optional<AdminReply> plan_recovery(AdminOperation& operation,
                                          const pb::ChannelRecord& stored);

  ControllerContext& context_;
  ClusterState& state_;
  ChannelCreator& creator_;
};

}  // namespace vmesh::control
