#pragma once

#include <tuple>
#include <vector>

#include "control/load_model.h"

namespace vmesh::control {

// How the first standbys of one cabinet's primaries are spread over the other cabinets, and how
// well each node suits `rendition`, whose primary is in that cabinet.
class TakeoverSpread {
 public:
  using Node = LoadModel::Node;

  // `added_count` is 1 if `model` does not count the rendition yet.
  TakeoverSpread(const LoadModel& model, const pb::ChannelRecord& record,
                 const pb::RenditionConfig& rendition, const Node& primary, int added_count);

  [[nodiscard]] int get_count(const Node& node) const { return counts_[node.cabinet_index]; }
  [[nodiscard]] int get_target_count() const { return target_count_; }
  [[nodiscard]] int get_max_count() const { return max_count_; }
  [[nodiscard]] bool is_full(const Node& node) const {
    return node.is_draining || get_count(node) >= max_count_;
  }
  // The bound also holds among the encoders alone, which are nearly all of a takeover's work.
  [[nodiscard]] bool accepts_encoder(const Node& node) const {
    return cost_ == 0 || encoder_counts_[node.cabinet_index] < max_encoder_count_;
  }
  // True if the rendition, whose first standby is `node`, counts towards an excess there.
  [[nodiscard]] bool exceeds_bound(const Node& node) const;
  // Stops counting the rendition, whose first standby is `node`.
  void remove_standby(const Node& node);

  // What `node` takes over if the primary's zone is lost.
  [[nodiscard]] LoadModel::Takeover get_takeover(const Node& node) const {
    return node.loads[basis_].get_takeover(zone_index_);
  }
  // Returns the steps by which that loss takes `node` above the load at which it still catches up
  // quickly. A rendition without an encoder does not compete for CPU, and gets 0.
  [[nodiscard]] int get_pressure(const Node& node, bool includes_rendition = false) const;
  [[nodiscard]] bool lacks_cpu(const Node& node, bool includes_rendition = false) const;

  // The part of the score that outranks the slot. Lower is better.
  [[nodiscard]] std::tuple<bool, int, bool, int> get_penalty(const Node& node) const {
    return {node.is_slow, get_pressure(node), get_count(node) >= target_count_,
            is_oversubscribed_ ? 0 : get_takeover(node).count};
  }
  [[nodiscard]] auto get_score(const Node& node, std::uint32_t slot) const {
    const Microcores load = node.loads[basis_].get_max_takeover_load() + cost_;
    return std::tuple(get_penalty(node), node.slot != slot, get_takeover(node).count,
                      get_count(node), get_utilization(node, basis_, load));
  }

 private:
  Basis basis_;
  bool is_oversubscribed_;
  std::size_t zone_index_;
  Microcores cost_;  // 0 without an encoder.
  std::vector<int> counts_;
  std::vector<int> encoder_counts_;
  int max_encoder_count_ = 0;
  int target_count_ = 0;  // Per cabinet, unless CPU is short.
  int max_count_ = 0;     // Per cabinet, in any case.
};

}  // namespace vmesh::control
