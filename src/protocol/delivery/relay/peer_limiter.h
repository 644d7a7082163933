#pragma once

#include <cstddef>
#include <map>
#include <unordered_map>

#include "runtime/context.h"

namespace vmesh::delivery {

// Bounds the peers that a node serves for one channel, as a replica, as a relay and for joins
// (P28).
//
// A guest is a peer that the tree does not place below this node. Guests have a lower limit, which
// leaves room for every child, whichever arrives first.
class PeerLimiter {
 public:
  explicit PeerLimiter(Context& context) : context_(context) {}

  // Each returns false if the caller must refuse the request of `peer`.
  [[nodiscard]] bool admit_child(ChannelId channel_id, const NodeId& peer);
  // This node may have `max_child_count` children.
  [[nodiscard]] bool admit_guest(ChannelId channel_id, const NodeId& peer,
                                 std::size_t max_child_count);
  void remove_expired();

 private:
  struct Peer {
    MonotonicTime request_time;
    bool is_guest = false;
  };
  struct Channel {
    std::unordered_map<NodeId, Peer> peers;
    std::size_t guest_count = 0;
    std::size_t peak_count = 0;
  };

  bool admit_peer(ChannelId channel_id, const NodeId& peer, bool is_guest,
                  std::size_t max_guest_count);

  Context& context_;
  std::map<ChannelId, Channel> channels_;
  Throttle expiry_throttle_;
};

}  // namespace vmesh::delivery
