#include "delivery/overload/bitrate_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "delivery/serving/playlist.h"

namespace vmesh::delivery {

void BitrateMeter::add_requests(MonotonicTime now, std::uint32_t request_count, double bitrate_bps,
                                double lowest_bps) {
  const double decay =
      std::exp(-to_seconds(now - std::exchange(time_, now)) / to_seconds(kTargetDuration));
  request_count_ = decay * request_count_ + request_count;
  requested_bps_ = decay * requested_bps_ + request_count * std::max(bitrate_bps, lowest_bps);
  lowest_bps_ = decay * lowest_bps_ + request_count * lowest_bps;
}

double BitrateMeter::get_lowest_share(double overhead_bps) const {
  const double total_overhead_bps = (request_count_ + 1) * overhead_bps;
  const double cost_bps = requested_bps_ + total_overhead_bps;
  return cost_bps > 0 ? (lowest_bps_ + total_overhead_bps) / cost_bps : 0;
}

}  // namespace vmesh::delivery
