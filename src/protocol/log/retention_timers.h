#pragma once

#include <cstddef>
#include <deque>

#include "core/ids.h"
#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// When the retention periods of one rendition's segments began. Samples of it go to the disk and to
// peers as elapsed times, so no clock is compared with another, and a lost sample only delays
// expiry.
class RetentionTimers {
 public:
  using Samples = google::protobuf::RepeatedPtrField<pb::RetentionTimer>;

  // Records that the period of the segments below `floor` began no later than `start_time`.
  void start_timer(Sequence floor, MonotonicTime start_time);
  void merge_samples(const Samples& samples, MonotonicTime now);
  // Returns the highest floor of the timers that began no later than `start_time`, or 0.
  [[nodiscard]] Sequence get_expired_floor(MonotonicTime start_time) const;
  // The same, and removes those timers.
  [[nodiscard]] Sequence take_expired(MonotonicTime start_time);

  // Returns at most `max_count` evenly spaced timers. `phase` selects which; 0 includes the newest.
  [[nodiscard]] Samples create_samples(std::size_t max_count, std::size_t phase,
                                       MonotonicTime now) const;
  [[nodiscard]] bool is_empty() const { return timers_.empty(); }

 private:
  struct Timer {
    Sequence floor = 0;
    MonotonicTime start_time;
  };

  std::deque<Timer> timers_;  // Invariant: both fields rise strictly.
};

}  // namespace vmesh::log
