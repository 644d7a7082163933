#pragma once

#include <random>
#include <vector>

#include "context.h"

namespace vmesh::bench {

// Returns the on-air interval that contains `now` or starts within one segment, or null.
[[nodiscard]] const std::array<Seconds, 2>* find_on_air_interval(const ChannelPlan& channel,
                                                                 Seconds now);

// Draws watched, live channels from a Zipf distribution over their order in the plan.
class Popularity {
 public:
  explicit Popularity(const Context& context) : context_(context) {}

  // Returns null if no channel is live.
  [[nodiscard]] const ChannelPlan* draw_channel();

 private:
  const Context& context_;
  Seconds update_time_ = -kNever;
  std::vector<const ChannelPlan*> live_channels_;
  std::discrete_distribution<std::size_t> distribution_;
};

}  // namespace vmesh::bench
