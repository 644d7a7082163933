#include "link_model.h"

#include <algorithm>

namespace vmesh::bench {

std::optional<Seconds> LinkModel::send_packet(Address source, Address destination, Seconds now) {
  const LinkSettings::Host& sender = settings_.hosts.at(source);
  Seconds arrival = now + sender.extra_delay;
  if (sender.cabinet != settings_.hosts.at(destination).cabinet) {
    if (draw_loss(source, now)) return std::nullopt;
    arrival += settings_.delay + std::uniform_real_distribution(0.0, settings_.jitter)(random_);
  }
  Seconds& last_arrival = last_arrivals_[std::uint64_t{source} << 32 | destination];
  last_arrival = std::max(last_arrival, arrival);
  return last_arrival;
}

bool LinkModel::draw_loss(Address source, Seconds now) {
  const double loss = settings_.loss_fraction;
  if (settings_.mean_burst == 0 || loss == 0 || loss == 1) {
    return std::bernoulli_distribution(loss)(random_);
  }
  // A Gilbert model in continuous time: both states have exponential durations.
  std::exponential_distribution<Seconds> unit_mean;
  Burst& burst = bursts_.try_emplace(source, Burst{now, now}).first->second;
  while (burst.end <= now) {
    burst.start = burst.end + unit_mean(random_) * settings_.mean_burst * (1 - loss) / loss;
    burst.end = burst.start + unit_mean(random_) * settings_.mean_burst;
  }
  return burst.start <= now;
}

}  // namespace vmesh::bench
