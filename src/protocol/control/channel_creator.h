#pragma once

#include <optional>

#include "control/admin_operation.h"
#include "control/cluster_state.h"

namespace vmesh::control {

// Gives `config` the lowest generation that the name of `stored`, which may be null, has not used.
void set_next_generation(pb::ChannelConfig& config, const pb::ChannelRecord* stored);

// Places a new channel, or the next generation of one, and initializes it.
class ChannelCreator {
 public:
  ChannelCreator(ControllerContext& context, ClusterState& state)
      : context_(context), state_(state) {}

  std::optional<AdminReply> advance_creation(AdminOperation& operation,
                                             const pb::ChannelRecord* stored);
  // Places `record` under a new id.
  std::optional<AdminReply> write_placement(AdminOperation& operation, pb::ChannelRecord record);
  // Initializes `stored` once its replicas are active.
  std::optional<AdminReply> await_replicas(AdminOperation& operation,
                                           const pb::ChannelRecord& stored);

 private:
  ControllerContext& context_;
  ClusterState& state_;
};

}  // namespace vmesh::control
