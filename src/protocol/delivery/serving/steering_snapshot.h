#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/context.h"

namespace vmesh::delivery {

struct SteeringNode {
  NodeId id;
  std::string cabinet;
  std::string host;  // As in a URL.
  std::uint32_t http_port = 0;
  std::uint32_t https_port = 0;
  bool is_available = false;  // Neither suppressed, nor this node while it drains.
};

// What steering needs of the directory. Immutable, so any thread may read it.
struct SteeringNodes {
  explicit SteeringNodes(const Context& context);

  // Returns null for an unknown id.
  [[nodiscard]] const SteeringNode* find_node(const NodeId& node_id) const;

  SteeringNode self;                // From the node's settings.
  std::vector<SteeringNode> nodes;  // By id.
};

// Lets the viewer threads answer the steering requests of `channels`, which are public, and of
// authorized viewers. Immutable.
struct SteeringSnapshot {
  std::shared_ptr<const SteeringNodes> nodes;
  std::set<std::string, std::less<>> channels;
  std::uint64_t deletion_count = 0;  // `channels` is valid while the directory has this count.
};
using SteeringSnapshotPointer = std::shared_ptr<const SteeringSnapshot>;

// Keeps the snapshot of the channels whose viewers poll this node. A change of the directory
// withdraws it, and the next request that reaches the core builds a new one.
class SteeringCache {
 public:
  explicit SteeringCache(const Context& context) : context_(context) {}

  // `channel` is initialized. Returns a current snapshot, which has it if it is public.
  const SteeringSnapshot& add_channel(const std::string& channel);
  // Returns null unless the snapshot is current.
  [[nodiscard]] SteeringSnapshotPointer find_snapshot() const;

 private:
  [[nodiscard]] bool has_current_nodes() const;

  const Context& context_;
  SteeringSnapshotPointer snapshot_;
  std::uint64_t node_change_count_ = 0;  // Of snapshot_->nodes, like was_stopping_.
  bool was_stopping_ = false;
};

}  // namespace vmesh::delivery
