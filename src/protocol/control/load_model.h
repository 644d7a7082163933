#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "control/role_cost.h"
#include "core/ids.h"
#include "proto/control.pb.h"

namespace vmesh::control {

// The rest of a node's CPU is for replicas and viewers.
inline constexpr double kEncoderBudgetFraction = 0.75;

// Ordered from best to worst for receiving a role.
enum class NodeHealth : std::uint8_t {
  kHealthy,
  kSuppressed,  // Up, but flapped recently. Chosen only if no healthy node qualifies.
  kSilent,      // Not heard recently. Keeps its roles and gets no new one.
  kDown,        // Marked down in the store.
};

// Which channels a load counts. Only those on air use a budget. The others are placed so that the
// load would be even if all went on air.
enum class Basis : std::uint8_t { kOnAir, kAll };

[[nodiscard]] inline Basis get_basis(const pb::ChannelRecord& record) {
  return record.on_air() ? Basis::kOnAir : Basis::kAll;
}

template <typename Value>
class PerBasis {
 public:
  Value& operator[](Basis basis) { return values_[static_cast<std::size_t>(basis)]; }
  const Value& operator[](Basis basis) const { return values_[static_cast<std::size_t>(basis)]; }

 private:
  std::array<Value, 2> values_{};
};

// The load that the configured roles put on each node, now and after the loss of a zone. It counts
// a rendition's first candidate as its primary. With fewer than kMinZoneCount zones, each cabinet
// is a zone.
class LoadModel {
 public:
  struct Takeover {
    int count = 0;
    Microcores load = 0;
  };
  // Which renditions a count of takeovers includes.
  enum class Scope : std::uint8_t { kAll, kEncoders };

  struct Load {
    Microcores primary_load = 0;
    std::int64_t uplink_bps = 0;  // A standby counts as the primary that it may become.
    // By zone index: the renditions that move here if that zone is lost. No zero counts.
    std::map<std::size_t, Takeover> takeovers;

    [[nodiscard]] Takeover get_takeover(std::size_t lost_zone_index) const;
    [[nodiscard]] Microcores get_max_takeover_load() const;
  };

  struct Node {
    NodeId id;
    std::uint64_t id_hash = 0;
    std::size_t cabinet_index = 0;
    std::size_t zone_index = 0;
    std::uint32_t slot = 0;
    Microcores budget = 0;
    std::int64_t uplink_budget_bps = 0;  // 0 if the uplink is unknown.
    NodeHealth health = NodeHealth::kSilent;
    bool disk_unavailable = false;
    bool is_draining = false;  // An operator has drained it, or is removing it.
    bool is_slow = false;      // It keeps its roles, and gets one only if no other has the room.
    std::uint64_t process_token = 0;
    std::uint64_t default_retention_ms = 0;  // 0 until the node has registered with one.
    bool is_removed = false;
    pb::DiskOffer disk_offer;
    PerBasis<Load> loads;
    int standby_count = 0;
    int replica_count = 0;
    int repair_count = 0;           // Replicas that are still copying data to this node.
    std::int64_t repair_bytes = 0;  // Reserved for those. disk_offer may not count them yet.

    // True if a further replica of `byte_count` bytes fits now.
    [[nodiscard]] bool has_space(std::int64_t byte_count) const {
      return disk_offer.spare_bytes() - repair_bytes >= byte_count;
    }
    // True if it also fits once every replica has a whole retention period.
    [[nodiscard]] bool has_unreserved_space(std::int64_t byte_count) const {
      return disk_offer.unreserved_bytes() - repair_bytes >= byte_count;
    }
    // True if one failure can take both nodes.
    [[nodiscard]] bool shares_zone(const Node& other) const {
      return zone_index == other.zone_index || cabinet_index == other.cabinet_index;
    }
  };

  struct Slot {
    std::set<std::size_t> node_indexes;
    // Of its healthy nodes that have a disk.
    int node_count = 0;
    int replica_count = 0;
    std::set<ChannelId> uninitialized_ids;
  };

  void set_node(const pb::NodeInfo& info, NodeHealth health, bool disk_unavailable,
                std::uint64_t process_token = 0, const pb::DiskOffer& disk_offer = {});
  void set_slow(const NodeId& node_id, bool is_slow) {
    nodes_[node_indexes_.at(node_id)].is_slow = is_slow;
  }
  // Replaces the roles of the channel with this name. Ignores roles on unknown nodes.
  void set_channel(const pb::ChannelRecord& record);
  void remove_channel(const std::string& name);

  [[nodiscard]] const std::vector<Node>& get_nodes() const { return nodes_; }
  [[nodiscard]] const std::map<std::uint32_t, Slot>& get_slots() const { return slots_; }
  [[nodiscard]] const Node* find_node(const NodeId& node_id) const;
  // Returns kDown for an unknown node.
  [[nodiscard]] NodeHealth get_health(const NodeId& node_id) const;
  // Rises whenever a node changes in a way that may need a repair, or allow one.
  [[nodiscard]] std::uint64_t get_node_change_count() const { return node_change_count_; }

  // Counts the zones that have a node no worse than `worst_health`.
  [[nodiscard]] std::size_t count_zones(NodeHealth worst_health) const;
  // Counts the cabinets besides that of `node`, or outside its zone, that have a node no worse than
  // `worst_health`. Draining nodes decline takeovers, so they count as silent, here and above.
  [[nodiscard]] int count_other_cabinets(const Node& node, NodeHealth worst_health,
                                         bool excludes_zone) const;
  // By cabinet index: the number of renditions that move there if `lost_cabinet_index` is lost.
  [[nodiscard]] std::vector<int> get_takeover_counts(std::size_t lost_cabinet_index, Basis basis,
                                                     Scope scope) const;

  // Of the healthy nodes' encoder budgets.
  [[nodiscard]] double get_mean_utilization(Basis basis) const;
  // True for kAll if the fleet cannot carry all channels at once. A budget then says nothing.
  [[nodiscard]] bool is_oversubscribed(Basis basis) const {
    return basis == Basis::kAll && get_mean_utilization(basis) > 1;
  }
  // True if `added_bps` exceeds the uplink of `node`, and a typical node's would be far less full.
  [[nodiscard]] bool lacks_uplink(const Node& node, Basis basis, std::int64_t added_bps) const;
  // The median of the nodes' settings. Nodes that have not registered theirs count as the highest.
  [[nodiscard]] std::optional<std::uint64_t> find_median_retention_ms() const;

 private:
  struct Role {
    enum class Kind : std::uint8_t { kPrimary, kFirstStandby, kStandby, kReplica, kRepair };
    Kind kind = Kind::kPrimary;
    bool has_encoder = false;
    std::uint32_t node_index = 0;
    std::uint32_t primary_index = 0;  // kFirstStandby only.
    std::int64_t cost = 0;            // Microcores, or bytes for kRepair.
    std::int64_t uplink_bps = 0;
  };
  struct Channel {
    std::vector<Role> roles;
    bool is_on_air = false;
    std::uint32_t slot = 0;
    ChannelId uninitialized_id = 0;
  };
  struct Cabinet {
    std::size_t zone_index = 0;
    std::map<NodeHealth, int> node_counts;               // No zero counts.
    PerBasis<std::vector<int>> takeover_counts;          // May be shorter than cabinets_.
    PerBasis<std::vector<int>> encoder_takeover_counts;  // Likewise.

    [[nodiscard]] bool has_node(NodeHealth worst_health) const {
      return !node_counts.empty() && node_counts.begin()->first <= worst_health;
    }
  };
  // Of the healthy nodes.
  struct Totals {
    int node_count = 0;
    Microcores budget = 0;
    std::int64_t uplink_budget_bps = 0;
    PerBasis<Microcores> primary_load;
    PerBasis<std::int64_t> uplink_bps;
  };
  struct Location {
    std::string cabinet;
    std::string zone;

    bool operator==(const Location&) const = default;
  };

  // In each, `sign` is 1 to add the argument, and -1 to remove it.
  void apply_role(const Role& role, bool is_on_air, int sign);
  void apply_takeover(const Role& role, Basis basis, int sign);
  void apply_node_load(const Node& node, int sign);
  void apply_node(std::size_t index, int sign);
  // Of the roles that involve `node_index`, or of all.
  void apply_takeovers(std::optional<std::size_t> node_index, int sign);
  void index_location(std::size_t index);

  std::vector<Node> nodes_;
  std::vector<Location> locations_;  // By node index.
  std::unordered_map<NodeId, std::size_t> node_indexes_;
  std::vector<Cabinet> cabinets_;
  std::map<std::string, std::size_t> cabinet_indexes_;
  std::map<std::string, std::size_t> zone_indexes_;
  // Of the nodes that are not removed. No zero counts.
  std::map<std::string, int> zone_node_counts_;
  std::map<std::uint64_t, int> retention_node_counts_;
  bool uses_zones_ = false;
  std::map<std::uint32_t, Slot> slots_;
  Totals totals_;
  std::unordered_map<std::string, Channel> channels_;
  std::uint64_t node_change_count_ = 0;
};

// Returns the share of the node's budget that its primaries and `added_load` take.
[[nodiscard]] inline double get_utilization(const LoadModel::Node& node, Basis basis,
                                            Microcores added_load = 0) {
  return static_cast<double>(node.loads[basis].primary_load + added_load) /
         static_cast<double>(node.budget);
}

// True if `node` can carry `added_load`, and still its takeovers from any one zone.
[[nodiscard]] inline bool has_reserve(const LoadModel::Node& node, Basis basis,
                                      Microcores added_load) {
  return get_utilization(node, basis, node.loads[basis].get_max_takeover_load() + added_load) <= 1;
}

}  // namespace vmesh::control
