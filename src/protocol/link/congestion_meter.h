#pragma once

#include <algorithm>
#include <optional>
#include <unordered_map>
#include <vector>

#include "link/decaying_peak.h"
#include "link/packet.h"

namespace vmesh::link {

// Measures LinkEstimate::congestion_delay: the recent peak of the queueing delay that over two
// thirds of a process's active links have, and at least two of them. A single stall of the host is
// forgotten within a second, and a lasting queue only within several.
class CongestionMeter {
 public:
  static constexpr Duration kMaxDelay = 3s;

  // `base_round_trip` is that of the link without a queue, or 0 if it is unknown.
  void record_queue_delay(LinkId link_id, Duration delay, MonotonicTime now,
                          Duration base_round_trip = {});
  // Returns the highest round trip that a new link can have without a queue. One that begins behind
  // a full queue never sees it empty, and is taken to be no longer than the other links.
  [[nodiscard]] Duration get_max_base_round_trip(MonotonicTime now) const;
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    return std::max(peak_.get_delay(now), lasting_peak_.get_delay(now));
  }

  // True if this process has just become congested, and a peer that shares the congestion may not
  // have measured it by `report_time`. Its next report waits in the same queues.
  [[nodiscard]] bool is_report_outdated(MonotonicTime report_time, MonotonicTime now) const;

 private:
  static constexpr Duration kLinkHalfLife = 300ms;  // Bridges the pause between two batches.
  static constexpr Duration kHalfLife = 500ms;
  static constexpr Duration kLastingHalfLife = 2s;

  struct Sample {
    DecayingPeak peak{kLinkHalfLife};
    MonotonicTime time;
    Duration base_round_trip{};
  };

  std::unordered_map<LinkId, Sample> samples_;  // Of the active links.
  std::vector<Duration> delays_;                // Scratch space.
  MonotonicTime update_time_ = kDistantPast;
  DecayingPeak peak_{kHalfLife};
  DecayingPeak lasting_peak_{kLastingHalfLife};  // Of the part that mean_delay_ confirms.
  Duration mean_delay_{};
  MonotonicTime onset_time_ = kDistantPast;  // When the delay last rose above the harmless delay.
};

// Measures the queueing delay of one link, as the excess over the lowest delay of the last 10 to 20
// minutes. An overload is shorter, and so does not become part of the path, as it does for the
// RateController.
class PathQueueMeter {
 public:
  // Returns the delay in both directions. Call it after measure_arrival for the same packet.
  [[nodiscard]] Duration measure_round_trip(Duration round_trip, MonotonicTime now);
  // Call before the first measure_round_trip, with CongestionMeter::get_max_base_round_trip.
  void limit_base_round_trip(Duration limit) { previous_min_round_trip_ = limit; }
  // 0 before the first round trip.
  [[nodiscard]] Duration get_base_round_trip() const;
  [[nodiscard]] bool has_round_trip() const { return min_round_trip_ != Duration::max(); }
  // Returns the delay from the peer, which shows a queue before any acknowledgement has passed it.
  [[nodiscard]] Duration measure_arrival(Timestamp send_time, MonotonicTime arrival_time);
  // The peer has another clock.
  void reset_offset() { base_offset_.reset(); }

 private:
  Duration min_round_trip_ = Duration::max();
  Duration previous_min_round_trip_ = Duration::max();
  MonotonicTime period_start_time_;
  // Arrival time less send time: of the last packet, and of one that meets no queue.
  Timestamp offset_ = 0;
  std::optional<Timestamp> base_offset_;
};

}  // namespace vmesh::link
