#pragma once

#include <cstdint>

#include "runtime/context.h"

namespace vmesh::node {

// Detects that no process outside the node's cabinet answers it, as after a partition or the
// revocation of its credentials. Sends nothing while a controller with an etcd quorum answers, and
// otherwise probes nodes of other cabinets with empty heartbeats.
class IsolationMonitor {
 public:
  explicit IsolationMonitor(Context& context)
      : context_(context), start_time_(context.get_time()) {}

  // Receives every message from a peer.
  void handle_message(const NodeId& source, const pb::Message& message);
  void handle_tick();

  // Also true from the start until the first answer.
  [[nodiscard]] bool is_isolated() const;

 private:
  void send_probe(const NodeId& node_id);
  void probe_next_node();

  Context& context_;
  MonotonicTime start_time_;
  MonotonicTime answer_time_ = kDistantPast;
  NodeId last_responder_;  // Empty until a node has answered.
  std::uint64_t search_count_ = 0;
  Throttle probe_throttle_;
};

}  // namespace vmesh::node
