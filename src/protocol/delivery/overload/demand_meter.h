#pragma once

#include <array>
#include <cstdint>

#include "core/channel_settings.h"
#include "core/time.h"
#include "delivery/overload/rate_meter.h"

namespace vmesh::delivery {

// Estimates a node's viewers of each priority, and how far they can still step down, from their
// recent segment requests. A rank is that of get_priority_rank.
class DemandMeter {
 public:
  void add_sample(MonotonicTime now);
  // `lowest_bps` is the bitrate of the lowest rendition of the requested channel.
  void add_requests(int rank, std::uint32_t request_count, double bitrate_bps, double lowest_bps);

  [[nodiscard]] double count_viewers() const;
  // Returns the share of the cost that would remain if every viewer up to `max_rank` played its
  // lowest rendition. A viewer costs its bitrate plus `overhead_bps`. Before the first request only
  // the overhead is known, so the share is 1, or 0 without an overhead.
  [[nodiscard]] double get_lowest_share(int max_rank, double overhead_bps) const;
  // Returns the share of the requested bits that channels of `rank` have, or 1 without any request.
  [[nodiscard]] double get_share(int rank) const;

 private:
  // Sums over the requests, which decay exponentially.
  struct Demand {
    double request_count = 0;
    double requested_bps = 0;
    double lowest_bps = 0;
  };

  MonotonicTime time_ = kDistantPast;
  std::array<Demand, kPriorityCount> demands_;
  double request_total_ = 0;
  RateMeter requests_;
};

}  // namespace vmesh::delivery
