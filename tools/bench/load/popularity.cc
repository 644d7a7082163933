#include "popularity.h"

#include <cmath>

namespace vmesh::bench {

const std::array<Seconds, 2>* find_on_air_interval(const ChannelPlan& channel, Seconds now) {
  for (const auto& interval : channel.on_air) {
    if (interval[0] <= now + kSegmentDuration && now < interval[1]) return &interval;
  }
  return nullptr;
}

const ChannelPlan* Popularity::draw_channel() {
  constexpr Seconds kUpdateInterval = 0.1;
  const Seconds now = context_.loop.get_time();
  if (now >= update_time_ + kUpdateInterval) {
    update_time_ = now;
    live_channels_.clear();
    std::vector<double> weights;
    for (const ChannelPlan& channel : context_.plan.channels) {
      if (!channel.is_watched || find_on_air_interval(channel, now) == nullptr) continue;
      live_channels_.push_back(&channel);
      weights.push_back(std::pow(live_channels_.size(), -context_.plan.zipf_exponent));
    }
    distribution_ = std::discrete_distribution<std::size_t>(weights.begin(), weights.end());
  }
  if (live_channels_.empty()) return nullptr;
  return live_channels_[distribution_(context_.loop.get_random())];
}

}  // namespace vmesh::bench
