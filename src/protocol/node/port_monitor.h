#pragma once

#include <optional>

#include "runtime/context.h"

namespace vmesh::node {

// Detects that no peer answers on the delivery port, as behind a firewall that passes only the peer
// port. It probes with barrier requests for no channel: once after the start, and when the core has
// sent a message and then received none for 3 s.
class PortMonitor {
 public:
  explicit PortMonitor(Context& context) : context_(context) { record_send(); }

  // Receives every message from another node, and answers its probe.
  void handle_message(const NodeId& source, const pb::Message& message);
  // Call for each message about a channel that leaves the node.
  void record_send();

  // True from 7 s of silence until the next message.
  [[nodiscard]] bool is_silent() const { return is_silent_; }

 private:
  void send_probe();

  Context& context_;
  NodeId last_source_;
  bool awaits_message_ = false;
  MonotonicTime wait_start_time_;
  int probe_count_ = 0;  // Since the last message.
  bool is_silent_ = false;
  Timer timer_{context_.get_timers(), [this] { send_probe(); }};
};

}  // namespace vmesh::node
