#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "proto/delivery.pb.h"
#include "runtime/directory.h"

namespace vmesh::delivery {

using Tier = pb::DeliveryMessage::Tier;

// A node from which this node may obtain a channel's output.
struct Source {
  enum class Role : std::uint8_t {
    kRegular,    // Always subscribed.
    kFallback,   // Subscribed while no regular source is responsive.
    kFetchOnly,  // A retiring replica, which may hold old segments.
    kFeeder,     // An edge that a relay assigned. Not part of a Route.
  };

  NodeId node_id;
  Role role = Role::kRegular;
  bool is_origin = false;  // Addressed as a replica, not as a relay.
  bool is_local = false;   // In this node's cabinet.
};

// One node's position in a channel's relay tree.
//
// A relay source is in a cabinet that precedes the node's own in an order that depends only on the
// channel and cabinet names, or has a lower tier in the same cabinet. Relays check the latter, so
// requests cannot cycle even while nodes have different directories.
struct Route {
  Tier tier = pb::DeliveryMessage::TIER_EDGE;
  std::vector<NodeId> relays;   // Of this node's cabinet.
  std::vector<Source> sources;  // In order of preference for segment bytes.
  pb::Membership membership;
};

// Returns the first and second relay of `cabinet`, or fewer if it has fewer nodes.
[[nodiscard]] std::vector<NodeId> select_relays(const Directory& directory,
                                                const pb::ChannelConfig& config,
                                                const std::string& cabinet);

// Takes time proportional to the number of cabinets plus the size of three cabinets.
[[nodiscard]] Route compute_route(const Directory& directory, const pb::ChannelConfig& config,
                                  const pb::NodeInfo& self);

}  // namespace vmesh::delivery
