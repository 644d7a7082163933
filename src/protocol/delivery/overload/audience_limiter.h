#pragma once

#include <deque>

#include "core/time.h"
#include "runtime/viewer.h"
#include "runtime/viewer_order.h"

namespace vmesh::delivery {

// Finds the last ViewerOrder that a node serves. Viewers that time out cost more than those that
// play, so an audience above the capacity never shrinks by itself. The limit sheds it in steps, in
// the order that all nodes share, until the rest is served in time. See journal/audience-limit.md.
class AudienceLimiter {
 public:
  enum class Load : std::uint8_t {
    kIdle,   // Shed viewers return quickly.
    kSpare,  // They return slowly.
    kBusy,
    kFull,  // More are shed if the others keep reconnecting.
    kLate,  // More are shed.
  };

  // `sample` has the refused requests too. Each of `admission_total` is an arrival, but no failure.
  void add_sample(MonotonicTime now, const ViewerOrderSample& sample, std::uint64_t admission_total,
                  Load load);

  [[nodiscard]] ViewerOrder get_max_order() const { return max_order_; }
  [[nodiscard]] bool is_shedding() const { return max_order_ != kLastViewerOrder; }
  // The mean Retry-After of a shed viewer. It grows with their share, and so bounds their load.
  [[nodiscard]] Duration get_retry_delay() const;

 private:
  struct Request {
    MonotonicTime time;
    ViewerOrder order = 0;
    double weight = 0;  // The requests that it stands for.
  };

  void record_requests(MonotonicTime now, const ViewerOrderSample& sample);
  // Moves the limit so that it serves `factor` times as many viewers.
  void scale_audience(double factor);

  std::deque<Request> requests_;  // Oldest first.
  std::uint64_t request_total_ = 0;
  ViewerOrder max_order_ = kLastViewerOrder;
  double served_share_ = 1;  // The product of the factors.
  // At the last step.
  MonotonicTime step_time_ = kDistantPast;
  std::uint64_t served_total_ = 0;
  std::uint64_t arrival_total_ = 0;
  std::uint64_t admission_total_ = 0;
  double arrival_share_ = 0;
  Load load_ = Load::kIdle;
};

// Returns the 503 for a shed viewer. The random `seed` spreads Retry-After around `retry_delay`.
[[nodiscard]] ViewerResponse create_shed_response(Duration retry_delay, std::uint64_t seed);

}  // namespace vmesh::delivery
