#pragma once

#include <cstdint>
#include <map>

#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Recent positions of an H.264 frame log. They let a waiting publisher recognize frames that the
// log already has. The last sample is that of the log's tail.
class PositionHistory {
 public:
  // A publisher is recognized if it receives a frame at most this long after the log.
  static constexpr Duration kMaxDelay = 10s;

  struct Sample {
    pb::StreamPosition position;
    std::int64_t time_offset = 0;  // From the times of `position` to the channel's timeline.
    MonotonicTime arrival_time;
  };

  void add_tail(const pb::FrameState& state, MonotonicTime arrival_time);
  // Sets reply.history to the samples of the last kMaxDelay, and that of the tail.
  void fill_reply(pb::TailReply& reply, MonotonicTime now) const;
  // Adds the samples of reply.history up to the tail.
  void merge_reply(const pb::TailReply& reply, MonotonicTime now);

  // By picture_time on the channel's timeline.
  [[nodiscard]] const std::map<std::int64_t, Sample>& get_samples() const { return samples_; }

 private:
  std::map<std::int64_t, Sample> samples_;
};

}  // namespace vmesh::log
