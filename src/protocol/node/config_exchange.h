#pragma once

#include <set>
#include <tuple>

#include "runtime/context.h"

namespace vmesh::node {

// Spreads channel configurations between the nodes that exchange messages about a channel, so that
// a membership change needs no controller to reach them.
class ConfigExchange {
 public:
  explicit ConfigExchange(Context& context) : context_(context) {}

  // Requires message.channel_id. Returns true if the message is for another state machine, names a
  // channel in the directory, and has a valid log number.
  [[nodiscard]] bool handle_message(const NodeId& source, const pb::Message& message);

 private:
  void send_once(const NodeId& destination, ChannelId channel_id, const pb::ChannelConfig* config);

  Context& context_;
  std::set<std::tuple<NodeId, ChannelId, bool>> recently_sent_;
  Throttle clear_throttle_;
};

}  // namespace vmesh::node
