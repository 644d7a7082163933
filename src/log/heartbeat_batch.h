#pragma once

#include <map>

#include "core/context.h"

namespace vmesh::log {

// Collects the renewals of all of a node's leases into one datagram for each replica node.
class HeartbeatBatch {
 public:
  explicit HeartbeatBatch(Context& context) : context_(context) {}

  void add(const NodeId& replica, const pb::Heartbeat::Lease& lease);
  void send_all();

 private:
  void send(const NodeId& replica, pb::Heartbeat heartbeat);

  Context& context_;
  std::map<NodeId, pb::Heartbeat> heartbeats_;
};

}  // namespace vmesh::log
