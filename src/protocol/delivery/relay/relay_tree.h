#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/settings.h"
#include "proto/delivery.pb.h"
#include "runtime/directory.h"

namespace vmesh::delivery {

using Tier = pb::DeliveryMessage::Tier;

// A node from which this node may obtain a channel's output.
struct Source {
  enum class Role : std::uint8_t {
    kRegular,     // Always subscribed.
    kSubstitute,  // Subscribed while every source before it has failed.
    kFetchOnly,   // A retiring replica, which may hold old segments.
    kFeeder,      // An edge that a relay assigned. Not part of a Route.
  };

  NodeId node_id;
  Role role = Role::kRegular;
  bool is_origin = false;  // Addressed as a replica, not as a relay.
  bool is_local = false;   // In this node's cabinet.
  bool is_guest = false;   // It reserves no room for this node, like every substitute.
};

// One node's position in a channel's relay tree.
//
// Nodes are ordered by tier, and then by a rank of their cabinet that depends only on the channel
// and the cabinet's name. Every relay source precedes its subscriber, so each prefix of that order
// is a tree too. Relays check the order, so requests cannot cycle even while directories differ.
struct Route {
  Tier tier = pb::DeliveryMessage::TIER_EDGE;
  int depth = 0;                    // The relays between this node and a replica.
  std::size_t max_child_count = 0;  // Of this position, including a replica's roots.
  std::vector<NodeId> relays;       // Of this node's cabinet.
  std::vector<Source> sources;      // In order of preference for segment bytes.
  pb::Membership membership;
};

// Returns every cabinet, in the order of the channel's tree.
[[nodiscard]] std::vector<std::string_view> sort_cabinets(const Directory& directory,
                                                          ChannelId channel_id);

// True if a member of config.membership is in `cabinet`.
[[nodiscard]] bool has_replica(const Directory& directory, const pb::ChannelConfig& config,
                               std::string_view cabinet);

// True if `node_id` has the channel's slot in a root cabinet. Each replica reserves room for it.
[[nodiscard]] bool has_root_slot(const Directory& directory, const pb::ChannelConfig& config,
                                 const Settings& settings, const NodeId& node_id);

// Returns up to `count` nodes of `cabinet`: the relays, then the edges, then those not available.
[[nodiscard]] std::vector<NodeId> sort_nodes(const Directory& directory,
                                             const pb::ChannelConfig& config,
                                             const std::string& cabinet, std::size_t count);

// Returns the first and second relay of `cabinet`, or fewer if it has fewer nodes.
[[nodiscard]] std::vector<NodeId> select_relays(const Directory& directory,
                                                const pb::ChannelConfig& config,
                                                const std::string& cabinet);

// True if every other node of the cabinet of `self` is a child of its relays.
[[nodiscard]] bool relays_serve_cabinet(const Directory& directory, const pb::NodeInfo& self);

// Takes time proportional to the number of cabinets plus the size of seven cabinets.
[[nodiscard]] Route compute_route(const Directory& directory, const pb::ChannelConfig& config,
                                  const Settings& settings);

// True if `cabinet` is before `other_cabinet` in the channel's tree.
[[nodiscard]] bool precedes_cabinet(ChannelId channel_id, std::string_view cabinet,
                                    std::string_view other_cabinet);

}  // namespace vmesh::delivery
