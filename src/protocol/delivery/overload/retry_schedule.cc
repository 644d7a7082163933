#include "delivery/overload/retry_schedule.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

struct RetryCost {
  double cpu_s = 0;
  double bits = 0;
  Duration max_backlog{};  // Enough for five times the viewers that the node can serve.
};
constexpr RetryCost kPlainRetryCost{100e-6, 8e3, 60s};
constexpr RetryCost kSecureRetryCost{600e-6, 32e3, 120s};
constexpr Duration kMaxPlainUplinkBacklog = 20s;  // An uplink serves far fewer viewers.
constexpr double kUplinkShare = 0.05;

}  // namespace

void RetrySchedule::add_retries(MonotonicTime now, std::uint32_t count, bool is_secure,
                                double cores, double uplink_bps, double max_rate) {
  const RetryCost& cost = is_secure ? kSecureRetryCost : kPlainRetryCost;
  const double cpu_interval_s = std::max(cost.cpu_s / (kCpuShare * cores), 1 / max_rate);
  const double uplink_interval_s = cost.bits / (kUplinkShare * uplink_bps);
  const Duration max_backlog =
      is_secure || cpu_interval_s > uplink_interval_s ? cost.max_backlog : kMaxPlainUplinkBacklog;
  next_time_ = std::min(
      std::max(next_time_, now) + from_seconds(count * std::max(cpu_interval_s, uplink_interval_s)),
      now + max_backlog);
}

}  // namespace vmesh::delivery
