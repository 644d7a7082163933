#pragma once

#include <map>

#include "runtime/context.h"

namespace vmesh::log {

// Collects the renewals of all of a node's leases into one datagram for each replica node.
class HeartbeatBatch {
 public:
  // A batch that is not periodic is only for leases that are overdue or measure packet loss.
  HeartbeatBatch(Context& context, bool is_periodic)
      : context_(context), is_periodic_(is_periodic) {}

  [[nodiscard]] bool is_periodic() const { return is_periodic_; }
  void add(const NodeId& replica, const pb::Heartbeat::Lease& lease);
  void send_all();

 private:
  void send(const NodeId& replica, pb::Heartbeat heartbeat);

  Context& context_;
  bool is_periodic_;
  std::map<NodeId, pb::Heartbeat> heartbeats_;
};

}  // namespace vmesh::log
