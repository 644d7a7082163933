#pragma once

#include <array>
#include <map>

#include "runtime/queue_meter.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

// Measures how much longer than usual polled playlists wait for their read barrier. A barrier
// passes every queue on the way to a quorum, so this also shows other nodes' load, and it is what
// viewers time out by.
class ConfirmationMeter {
 public:
  void record_request(const ViewerRequest& request, MonotonicTime now);
  void record_response(const ViewerResponse& response, MonotonicTime now);
  // Unless the node `is_loaded`, the wait is due to the paths, and becomes the usual one.
  void add_sample(MonotonicTime now, bool is_loaded);
  [[nodiscard]] Duration get_excess() const { return excess_; }

 private:
  std::map<RequestId, MonotonicTime> request_times_;
  WaitTotals waits_;  // Since the last sample.
  // Of the last samples. Their median ignores a stall, and follows a queue within a second.
  std::array<Duration, 5> mean_waits_{};
  MonotonicTime response_time_ = kDistantPast;
  Duration usual_delay_{};
  Duration excess_{};
};

}  // namespace vmesh::delivery
