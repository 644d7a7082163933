#pragma once

#include "runtime/context.h"

namespace vmesh::delivery {

// The factor by which a node lengthens the retry timers of all its streams. A late reply
// shows that the source is slow and not dead, so retries and fallbacks would only
// add to its load. A dead source sends no reply, and one outage ends with one burst of late
// replies; neither changes the factor. See journal/congestion-collapse.md.
class CongestionBackoff {
 public:
  static constexpr int kMaxFactor = 16;

  explicit CongestionBackoff(Context& context) : context_(context) {}

  // Call for each reply to a subscription request that was sent at `request_time`.
  void record_reply(MonotonicTime request_time);
  // Returns a power of two from 1 to kMaxFactor.
  [[nodiscard]] int get_factor() const;

 private:
  [[nodiscard]] int get_level() const;

  Context& context_;
  int level_ = 0;  // As of increase_time_.
  MonotonicTime increase_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
