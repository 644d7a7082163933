#pragma once

#include <deque>

#include "core/time.h"

namespace vmesh::delivery {

// The rates of a node's egress in the last few seconds.
class EgressHistory {
 public:
  struct Sample {
    MonotonicTime time;
    double written_bits_total = 0;
    double delivered_bits_total = 0;  // Without those that viewers have not yet acknowledged.
    double viewer_bits_total = 0;
  };

  void add_sample(const Sample& sample);

  [[nodiscard]] double compute_mean_bps() const;  // Of the written bits.
  // The highest delivered rate over two sample intervals that end after `start_time`. Peers count
  // with at most their mean, since the uplink may have dropped their bursts.
  [[nodiscard]] double compute_peak_bps(MonotonicTime start_time = kDistantPast) const;
  [[nodiscard]] double compute_viewer_peak_bps() const;  // Only what viewers have acknowledged.
  // True if viewers were sent clearly more in the last segment duration than in the first.
  [[nodiscard]] bool is_demand_rising() const;

 private:
  [[nodiscard]] double find_peak_bps(MonotonicTime start_time, double max_peer_bps) const;

  std::deque<Sample> samples_;  // Oldest first.
};

}  // namespace vmesh::delivery
