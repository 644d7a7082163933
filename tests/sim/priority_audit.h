#pragma once

#include <map>
#include <string>

#include "sim/cluster.h"

namespace vmesh::sim {

// Checks P29 for encoders: no node keeps a rendition paused while it runs one of a lower priority
// that can pause.
class PriorityAudit {
 public:
  explicit PriorityAudit(const Cluster& cluster);
  PriorityAudit(const PriorityAudit&) = delete;
  PriorityAudit& operator=(const PriorityAudit&) = delete;

 private:
  struct NodeState {
    std::uint64_t operation_count = 0;
    Duration inversion_duration{};  // Of the time in which the node ran.
  };

  void check_nodes();
  // Returns an empty string if the node has no inversion.
  [[nodiscard]] std::string describe_inversion(const NodeHost& node) const;

  const Cluster& cluster_;
  std::map<NodeId, NodeState> nodes_;
};

}  // namespace vmesh::sim
