#pragma once

#include <optional>

#include "control/admin_operation.h"
#include "control/ladder_changer.h"

namespace vmesh::control {

// Changes an existing channel.
class ChannelEditor {
 public:
  ChannelEditor(ControllerContext& context, ClusterState& state, LadderChanger& ladders)
      : context_(context), state_(state), ladders_(ladders) {}

  std::optional<AdminReply> advance_update(AdminOperation& operation,
                                           const pb::ChannelRecord* stored);
  // Replies once the last segments and the end of the playlists are committed.
  std::optional<AdminReply> advance_end(AdminOperation& operation, const pb::ChannelRecord* stored);
  std::optional<AdminReply> advance_deletion(AdminOperation& operation,
                                             const pb::ChannelRecord* stored);
  std::optional<AdminReply> advance_rotation(AdminOperation& operation,
                                             const pb::ChannelRecord* stored);

 private:
  ControllerContext& context_;
  ClusterState& state_;
  LadderChanger& ladders_;
};

}  // namespace vmesh::control
