#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "core/ids.h"
#include "proto/control.pb.h"

namespace vmesh::control {

using Microcores = std::int64_t;  // CPU microseconds per second.

inline constexpr double kDefaultFramesPerSecond = 30;
// The rest of a node's CPU is for replicas and viewers.
inline constexpr double kEncoderBudgetFraction = 0.75;

// Ordered from best to worst for receiving a role.
enum class NodeHealth : std::uint8_t {
  kHealthy,
  kSuppressed,  // Up, but flapped recently. Chosen only if no healthy node qualifies.
  kSilent,      // Not heard recently. Keeps its roles and gets no new one.
  kDown,        // Marked down in the store.
};

// Returns the CPU that the primary of `rendition` needs on a node of its own.
[[nodiscard]] Microcores get_rendition_cost(const pb::ChannelRecord& record,
                                            const pb::RenditionConfig& rendition);

// Returns the indexes of all renditions.
[[nodiscard]] std::vector<int> list_renditions(const pb::ChannelConfig& config);
// Returns the indexes of the renditions of `record` that have the first candidate of rendition
// `index`, in ascending order.
[[nodiscard]] std::vector<int> list_primary_group(const pb::ChannelRecord& record, int index);
// Returns the CPU that these renditions need together on one node.
[[nodiscard]] Microcores get_group_cost(const pb::ChannelRecord& record,
                                        const std::vector<int>& indexes);

// The load that the configured roles put on each node, now and after the loss of a cabinet. It
// counts a rendition's first candidate as its primary.
class LoadModel {
 public:
  struct Takeover {
    int count = 0;
    Microcores load = 0;
  };
  // Which renditions a count of takeovers includes.
  enum class Scope : std::uint8_t { kAll, kEncoders };
  struct Node {
    NodeId id;
    std::uint64_t id_hash = 0;
    std::size_t cabinet_index = 0;
    std::uint32_t slot = 0;
    Microcores budget = 0;
    NodeHealth health = NodeHealth::kSilent;
    bool disk_unavailable = false;
    bool is_draining = false;  // An operator has drained it, or is removing it.
    std::uint64_t process_token = 0;
    std::uint64_t default_retention_ms = 0;  // 0 until the node has registered with one.
    bool is_removed = false;
    pb::DiskOffer disk_offer;

    Microcores primary_load = 0;
    int standby_count = 0;
    int replica_count = 0;
    int repair_count = 0;           // Replicas that are still copying data to this node.
    std::int64_t repair_bytes = 0;  // Reserved for those. disk_offer may not count them yet.
    // By cabinet index: the renditions that move here if that cabinet is lost. No zero counts.
    std::map<std::size_t, Takeover> takeovers;

    // True if a further replica of `byte_count` bytes fits now.
    [[nodiscard]] bool has_space(std::int64_t byte_count) const {
      return disk_offer.spare_bytes() - repair_bytes >= byte_count;
    }
    // True if it also fits once every replica has a whole retention period.
    [[nodiscard]] bool has_unreserved_space(std::int64_t byte_count) const {
      return disk_offer.unreserved_bytes() - repair_bytes >= byte_count;
    }
    [[nodiscard]] Takeover get_takeover(std::size_t lost_cabinet_index) const;
    [[nodiscard]] Microcores get_max_takeover_load() const;
  };

  void set_node(const pb::NodeInfo& info, NodeHealth health, bool disk_unavailable,
                std::uint64_t process_token = 0, const pb::DiskOffer& disk_offer = {});
  // Replaces the roles of the channel with this name. Ignores roles on unknown nodes.
  void set_channel(const pb::ChannelRecord& record);
  void remove_channel(const std::string& name);

  [[nodiscard]] const std::vector<Node>& get_nodes() const { return nodes_; }
  [[nodiscard]] const Node* find_node(const NodeId& node_id) const;
  // Returns kDown for an unknown node.
  [[nodiscard]] NodeHealth get_health(const NodeId& node_id) const;
  // Counts the cabinets besides `cabinet_index` that have a node no worse than `worst_health`.
  // Draining nodes decline takeovers, so they count as silent.
  [[nodiscard]] int count_other_cabinets(std::size_t cabinet_index, NodeHealth worst_health) const;
  // By cabinet index: the number of renditions that move there if `lost_cabinet_index` is lost.
  [[nodiscard]] std::vector<int> get_takeover_counts(std::size_t lost_cabinet_index,
                                                     Scope scope) const;

 private:
  struct Role {
    enum class Kind : std::uint8_t { kPrimary, kFirstStandby, kStandby, kReplica, kRepair };
    Kind kind = Kind::kPrimary;
    std::uint32_t node_index = 0;
    std::uint32_t cabinet_index = 0;
    std::uint32_t primary_cabinet_index = 0;  // kFirstStandby only.
    Microcores cost = 0;
    bool has_encoder = false;
    std::int64_t byte_count = 0;  // kRepair only.
  };
  struct Cabinet {
    std::map<NodeHealth, int> node_counts;     // No zero counts.
    std::vector<int> takeover_counts;          // May be shorter than cabinets_.
    std::vector<int> encoder_takeover_counts;  // Likewise.
  };

  // `sign` is 1 to add the role, and -1 to remove it.
  void apply_role(const Role& role, int sign);

  std::vector<Node> nodes_;
  std::map<NodeId, std::size_t> node_indexes_;
  std::vector<Cabinet> cabinets_;
  std::map<std::string, std::size_t> cabinet_indexes_;
  std::map<std::string, std::vector<Role>> channel_roles_;
};

// Returns the share of the node's budget that its primaries and `added_load` take.
[[nodiscard]] inline double get_utilization(const LoadModel::Node& node,
                                            Microcores added_load = 0) {
  return static_cast<double>(node.primary_load + added_load) / static_cast<double>(node.budget);
}

// True if `node` can carry `added_load`, and still its takeovers from any one cabinet.
[[nodiscard]] inline bool has_reserve(const LoadModel::Node& node, Microcores added_load) {
  return get_utilization(node, node.get_max_takeover_load() + added_load) <= 1;
}

}  // namespace vmesh::control
