#pragma once

#include <algorithm>
#include <cstddef>
#include <map>

#include "delivery/admission/decaying_count.h"
#include "delivery/admission/delivery_set.h"

namespace vmesh::delivery {

// One router's estimate of the size of one channel's set. Only viewers change it: new joins, and
// the members' counts. No load, refusal or timeout does. Routers may disagree, since every set is a
// prefix of one order.
class SetSize {
 public:
  [[nodiscard]] std::size_t get_size(const DeliverySet& set) const;
  [[nodiscard]] bool has_expired(MonotonicTime now) const;
  // True if the node has recently had its share of the viewers.
  [[nodiscard]] bool is_full(const NodeId& node_id, MonotonicTime now) const;

  // Counts a join that is no rejoin. A raid extends the set to the whole region.
  void record_join(const DeliverySet& set, std::size_t cabinet_node_count, MonotonicTime now);
  // Members count only the viewers that get segments, so a failure looks like a smaller audience.
  // The set therefore does not shrink while viewers join again.
  void record_rejoin(MonotonicTime now);

  // A node's position when it was asked.
  struct Position {
    std::size_t set_size = 0;
    std::size_t index = 0;  // In DeliverySet::Candidates, like the count.
    std::size_t member_count = 0;
  };
  void record_full_member(const DeliverySet& set, const NodeId& node_id, const Position& position,
                          MonotonicTime now);
  void record_fill_ratio(const DeliverySet& set, double fill_ratio, const Position& position,
                         MonotonicTime now);

  // The members from this index on joined the set last, and so fill last.
  [[nodiscard]] static std::size_t get_newest_index(std::size_t member_count);

 private:
  void delay_shrinking(MonotonicTime time) { min_shrink_time_ = std::max(min_shrink_time_, time); }

  double size_ = 0;
  DecayingCount join_count_{500ms};
  MonotonicTime min_shrink_time_ = kDistantPast;
  MonotonicTime use_time_ = kDistantPast;
  std::map<NodeId, MonotonicTime> full_times_;
};

}  // namespace vmesh::delivery
