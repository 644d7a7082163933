#pragma once

#include "control/channel_creator.h"

namespace vmesh::control {

// True if `record` has a pending ladder or latency mode, and its replicas can take a new
// generation.
[[nodiscard]] bool can_change_ladder(const pb::ChannelRecord& record);

// Applies a pending ladder or latency mode. A generation's logs are fixed, so the channel continues
// in a new one. The replicas of the previous one end its broadcast, and serve it until it expires.
class LadderChanger {
 public:
  LadderChanger(ControllerContext& context, ClusterState& state, ChannelCreator& creator)
      : context_(context), state_(state), creator_(creator) {}

  // Returns true once the change has taken effect, or must stay pending: a broadcast that is on air
  // delays it, unless the operation has just ended the previous one.
  [[nodiscard]] bool advance_change(AdminOperation& operation, const pb::ChannelRecord& stored);

 private:
  // True while a replica that a merge has excluded may return with segments that have not expired.
  [[nodiscard]] bool awaits_excluded_replica(const pb::ChannelConfig& config) const;
  // Returns nothing until a quorum of replicas has answered a new query.
  [[nodiscard]] std::optional<bool> poll_on_air(AdminOperation& operation,
                                                const pb::ChannelConfig& config);

  ControllerContext& context_;
  ClusterState& state_;
  ChannelCreator& creator_;
};

}  // namespace vmesh::control
