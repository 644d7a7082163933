#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "runtime/context.h"

namespace vmesh::delivery {

// The order in which nodes serve a channel's viewers within this node's region, as this node sees
// it: the first relay of each cabinet, and then further nodes of all cabinets alike. The replicas'
// cabinets are first, since they need no relayed segment and one remote vote per barrier. The
// others follow in the order of the channel's tree. Valid until a node or the channel changes.
class DeliverySet {
 public:
  using Predicate = std::function<bool(const pb::NodeInfo&)>;

  DeliverySet(const Context& context, const pb::ChannelConfig& config);

  // Of the region, without those that have failed. At least 1.
  [[nodiscard]] std::size_t get_cabinet_count() const;
  // Two cabinets, if the region has them.
  [[nodiscard]] std::size_t get_min_size() const;
  [[nodiscard]] std::size_t get_max_size() const;

  // The nodes that a router of this cabinet may ask, in order. Once every cabinet has a member, or
  // if `is_cabinet_only`, those are the nodes of this cabinet. If `is_secure`, the set consists
  // of the nodes that have a certificate.
  struct Candidates {
    std::vector<NodeId> node_ids;
    std::size_t member_count = 0;  // The others are substitutes.
  };
  [[nodiscard]] Candidates list_candidates(std::size_t size, bool is_cabinet_only, bool is_secure);
  // Of all cabinets of the region.
  [[nodiscard]] std::vector<NodeId> list_members(std::size_t size);
  // Returns the first relay of every other cabinet, those of the region first.
  [[nodiscard]] std::vector<NodeId> list_remote_routers();

  // Returns the size of the smallest set that has this node.
  [[nodiscard]] std::size_t compute_covering_size() const;
  // For a node that is no router: that size with more than a few viewers here, else the minimum.
  [[nodiscard]] std::size_t estimate_size(double own_viewer_count) const;
  // Returns a member of the set of `size` outside the zone of `node`, or else the next node that
  // would be one. It leaves the region, and then shares the zone, only if it must. Null if no node
  // of another cabinet `is_eligible`. Equal values of `seed` select the same node.
  [[nodiscard]] const pb::NodeInfo* select_backup(const pb::NodeInfo& node, std::size_t size,
                                                  std::uint64_t seed, const Predicate& is_eligible);

 private:
  struct Cabinet {
    std::string name;
    std::string zone;
    std::size_t node_count = 0;    // Including the nodes that are not available.
    std::vector<NodeId> node_ids;  // A prefix of its order, which grows on demand.
  };

  // Returns null unless the cabinet has an available node at `position`.
  const pb::NodeInfo* find_node(Cabinet& cabinet, std::size_t position);
  // Draws among the first `cabinet_count` of `cabinets` and their first `position_count` nodes, and
  // then takes the first eligible node.
  const pb::NodeInfo* draw_node(const std::vector<Cabinet*>& cabinets, std::size_t cabinet_count,
                                std::size_t position_count, std::uint64_t seed,
                                const Predicate& is_eligible);

  const Context& context_;
  ChannelId channel_id_;
  std::vector<Cabinet> cabinets_;  // Those of the region, and then the others.
  std::size_t region_cabinet_count_ = 0;
  std::size_t max_node_count_ = 1;  // Of a cabinet of the region.
};

// Keeps the DeliverySet of each channel that was used recently.
class DeliverySetCache {
 public:
  explicit DeliverySetCache(const Context& context) : context_(context) {}

  // Valid until the directory changes, or remove_expired is called.
  [[nodiscard]] DeliverySet& get_set(const pb::ChannelConfig& config);
  void remove_expired();

 private:
  struct Entry {
    DeliverySet set;
    std::uint64_t config_version = 0;
    MonotonicTime use_time;
  };

  const Context& context_;
  std::map<ChannelId, Entry> entries_;
  std::uint64_t node_change_count_ = 0;  // Of every entry.
};

[[nodiscard]] inline bool accepts_scheme(const pb::NodeInfo& node, bool is_secure) {
  return !is_secure || node.https_port() != 0;
}

}  // namespace vmesh::delivery
