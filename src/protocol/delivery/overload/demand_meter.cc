#include "delivery/overload/demand_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "delivery/serving/playlist.h"

namespace vmesh::delivery {

void DemandMeter::add_sample(MonotonicTime now) {
  requests_.add_sample(now, request_total_);
  const double decay =
      std::exp(-to_seconds(now - std::exchange(time_, now)) / to_seconds(kTargetDuration));
  for (Demand& demand : demands_) {
    demand = {decay * demand.request_count, decay * demand.requested_bps,
              decay * demand.lowest_bps};
  }
}

void DemandMeter::add_requests(int rank, std::uint32_t request_count, double bitrate_bps,
                               double lowest_bps) {
  Demand& demand = demands_.at(rank);
  request_total_ += request_count;
  demand.request_count += request_count;
  demand.requested_bps += request_count * std::max(bitrate_bps, lowest_bps);
  demand.lowest_bps += request_count * lowest_bps;
}

double DemandMeter::count_viewers() const {
  return requests_.get_rate() * to_seconds(kTargetDuration);
}

double DemandMeter::get_lowest_share(int max_rank, double overhead_bps) const {
  double cost_bps = overhead_bps;
  for (const Demand& demand : demands_) cost_bps += demand.request_count * overhead_bps;
  double lowest_bps = cost_bps;
  for (int rank = 0; rank < kPriorityCount; ++rank) {
    const Demand& demand = demands_.at(rank);
    cost_bps += demand.requested_bps;
    lowest_bps += rank <= max_rank ? demand.lowest_bps : demand.requested_bps;
  }
  return cost_bps > 0 ? lowest_bps / cost_bps : 0;
}

double DemandMeter::get_share(int rank) const {
  double total_bps = 0;
  for (const Demand& demand : demands_) total_bps += demand.requested_bps;
  return total_bps > 0 ? demands_.at(rank).requested_bps / total_bps : 1;
}

}  // namespace vmesh::delivery
