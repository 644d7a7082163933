#pragma once

#include <cstdint>

#include "core/time.h"

namespace vmesh::delivery {

// Estimates how far a node's viewers can still step down, from their recent segment requests.
class BitrateMeter {
 public:
  // `lowest_bps` is the bitrate of the lowest rendition of the requested channel.
  void add_requests(MonotonicTime now, std::uint32_t request_count, double bitrate_bps,
                    double lowest_bps);
  // Returns the share of the cost that would remain if every viewer played its lowest rendition. A
  // viewer costs its bitrate plus `overhead_bps`. Before the first request only the overhead is
  // known, so the share is 1, or 0 without an overhead.
  [[nodiscard]] double get_lowest_share(double overhead_bps) const;

 private:
  MonotonicTime time_ = kDistantPast;
  // Sums over the requests, which decay exponentially.
  double request_count_ = 0;
  double requested_bps_ = 0;
  double lowest_bps_ = 0;
};

}  // namespace vmesh::delivery
