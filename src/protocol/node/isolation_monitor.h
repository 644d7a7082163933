#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "runtime/context.h"

namespace vmesh::node {

// Detects that the node reaches fewer than half of the cabinets, as after a partition or the
// revocation of its credentials. Sends nothing while a controller that reads etcd and hears most
// cabinets answers, and otherwise probes nodes of other cabinets with empty heartbeats.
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
  struct Reply {
    NodeId node_id;
    MonotonicTime time;
  };

  [[nodiscard]] bool has_replied(const std::string& cabinet, Duration max_age) const;
  // Returns how many other cabinets must answer.
  [[nodiscard]] std::size_t count_required_cabinets() const;
  void send_probe(const NodeId& node_id);
  void probe_silent_cabinets(std::size_t count);

  Context& context_;
  MonotonicTime start_time_;
  MonotonicTime answer_time_ = kDistantPast;
  std::map<std::string, Reply> replies_;  // The last of each other cabinet.
  std::uint64_t search_count_ = 0;
  Throttle count_throttle_;
  Throttle probe_throttle_;
};

}  // namespace vmesh::node
