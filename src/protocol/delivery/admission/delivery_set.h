#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "runtime/directory.h"

namespace vmesh::delivery {

// The nodes of one region that serve a channel's viewers, as one cabinet sees them. A set of any
// size is a prefix of the channel's tree: first the first relays of the region's cabinets, and then
// further nodes of every cabinet. Valid until the directory changes.
class DeliverySet {
 public:
  // The region is that of `self`.
  DeliverySet(const Directory& directory, const pb::ChannelConfig& config,
              const pb::NodeInfo& self);

  // Two cabinets, if the region has them.
  [[nodiscard]] std::size_t get_min_size() const;
  [[nodiscard]] std::size_t get_max_size() const;
  // Returns member `index` of a set of `size`, or null. `index` may exceed `size`. Once every
  // cabinet has a member, it is the equivalent one of this cabinet.
  [[nodiscard]] const pb::NodeInfo* find_member(std::size_t index, std::size_t size) const;
  // Returns a member outside the zone of member `index`, chosen by `random`. If there is none, it
  // returns the next node that would be one, or null.
  [[nodiscard]] const pb::NodeInfo* find_backup(std::size_t index, std::size_t size,
                                                std::uint64_t random) const;

 private:
  // Returns null if `cabinet` has no more than `position` nodes that are not suppressed.
  [[nodiscard]] const pb::NodeInfo* find_node(const std::string& cabinet,
                                              std::size_t position) const;

  const Directory& directory_;
  const pb::ChannelConfig& config_;
  const pb::NodeInfo& self_;
  std::vector<const pb::NodeInfo*>
      cabinets_;  // One node of each that has not failed, in tree order.
};

}  // namespace vmesh::delivery
