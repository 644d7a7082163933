#include "control/channel_activity.h"

#include "core/channel.h"

namespace vmesh::control {

ChannelActivity get_channel_activity(const pb::ChannelConfig& config,
                                     const ChannelReports& reports) {
  ChannelActivity activity;
  int on_air_count = 0;
  for (const NodeId& node_id : get_members(config.membership())) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
    if (!report.active()) continue;
    activity.replica_ids.push_back(node_id);
    on_air_count += static_cast<int>(report.on_air());
    activity.viewer_count += report.audience();
    if (report.has_input()) activity.input = report.input();
    if (report.has_session_end()) activity.last_end = report.session_end();
  }
  activity.is_on_air = 2 * on_air_count > std::ssize(activity.replica_ids);  // One replica may lag.
  if (activity.is_on_air) activity.last_end.reset();
  if (!activity.is_on_air) activity.input.reset();
  return activity;
}

}  // namespace vmesh::control
