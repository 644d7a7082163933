#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "control/channel_reports.h"

namespace vmesh::control {

// What the recent reports of a channel's active replicas say about its broadcast.
struct ChannelActivity {
  std::vector<NodeId> replica_ids;
  bool is_on_air = false;
  std::uint64_t viewer_count = 0;
  std::optional<pb::InputStatus> input;    // Only while on air.
  std::optional<pb::SessionEnd> last_end;  // Only while off air.
};

[[nodiscard]] ChannelActivity get_channel_activity(const pb::ChannelConfig& config,
                                                   const ChannelReports& reports);

}  // namespace vmesh::control
