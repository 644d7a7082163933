#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "delivery/serving/steering_plan.h"
#include "runtime/context.h"

namespace vmesh::delivery {

struct SteeringNode {
  NodeId id;
  std::string cabinet;
  std::string zone;
  std::string region;
  std::string host;  // As in a URL.
  std::uint32_t http_port = 0;
  std::uint32_t https_port = 0;
  bool is_available = false;  // False for this node too, while it drains.
};

// What steering needs of the directory. Immutable, so any thread may read it.
struct SteeringNodes {
  explicit SteeringNodes(const Context& context);

  // Returns null for an unknown id.
  [[nodiscard]] const SteeringNode* find_node(const NodeId& node_id) const;

  SteeringNode self;                // From the node's settings.
  std::vector<SteeringNode> nodes;  // By id.
};

// Lets the viewer threads answer the steering requests of `channels`. Immutable.
struct SteeringSnapshot {
  struct Channel {
    SteeringPlanPointer plan;
    bool is_public = false;  // Otherwise only an authorized viewer may be answered.
  };

  std::shared_ptr<const SteeringNodes> nodes;
  std::map<std::string, Channel, std::less<>> channels;
  std::uint64_t deletion_count = 0;  // `channels` is valid while the directory has this count.
};
using SteeringSnapshotPointer = std::shared_ptr<const SteeringSnapshot>;

// Keeps the snapshot of the channels whose viewers poll this node. A change of the directory
// withdraws it, and the next request that reaches the core builds a new one.
class SteeringCache {
 public:
  explicit SteeringCache(const Context& context) : context_(context) {}

  // `channel` is initialized. Returns a current snapshot that has it.
  const SteeringSnapshot& add_channel(const std::string& channel, const SteeringPlanPointer& plan);
  // Its next request then reaches the core.
  void remove_channel(const std::string& channel);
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
