#include "node/log_view.h"

#include "core/channel.h"
#include "log/record_log.h"

namespace vmesh::node {

LogView merge_statuses(const pb::ChannelConfig& config, const Replies& replies, LogNumber number) {
  if (replies.empty())
    return {&pb::LogStatus::default_instance(), &pb::LiveEdge::default_instance()};
  LogView view;
  for (const auto& [node_id, reply] : replies) {
    const pb::LogStatus& status = reply.logs(static_cast<int>(number));
    view.audience += status.audience();
    view.lease_live |= status.lease_live();
    if (view.latest == nullptr ||
        log::get_position(status.tail()) > log::get_position(view.latest->tail())) {
      view.latest = &status;
    }
    if (view.live_edge == nullptr || status.live_edge().log_index() > view.live_edge->log_index()) {
      view.live_edge = &status.live_edge();
    }
  }
  // A missing reply says nothing about the holder's link to that replica. A holder without a quorum
  // stops renewing, so one live lease suffices unless the other replies rule out a quorum.
  view.lease_live &= has_quorum(config.membership(), [&](const NodeId& node_id) {
    const auto reply = replies.find(node_id);
    return reply == replies.end() || reply->second.logs(static_cast<int>(number)).lease_live();
  });
  return view;
}

}  // namespace vmesh::node
