#pragma once

#include "core/ids.h"
#include "core/ingest_protocol.h"
#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Estimates how much later a successor could take over a log without delaying a viewer any more
// than a failure at a segment's last frame does. Early in a segment, the successor has time to
// catch up before the segment is due (journal/lease-intervals.md).
class TakeoverSlack {
 public:
  explicit TakeoverSlack(LogNumber number) : number_(number) {}

  // `input` is the state after a record of the frame log that has just reached this node.
  void observe_input(const pb::ChannelConfig& config, const pb::FrameState& input,
                     MonotonicTime now);
  // See Heartbeat.Lease.is_ladder_idle.
  void set_ladder_idle(bool is_ladder_idle) { is_ladder_idle_ = is_ladder_idle; }
  // `sent` and `committed` are the states after the last such records of this log. May be negative.
  [[nodiscard]] Duration get_slack(const pb::LogState& sent, const pb::LogState& committed,
                                   MonotonicTime now) const;

 private:
  LogNumber number_;
  bool is_ladder_idle_ = false;
  Sequence sequence_ = 0;      // The input's segment in progress.
  Duration input_duration_{};  // Of its frames so far.
  Duration expected_duration_ = std::chrono::seconds(ingest::kSegmentSeconds);
  MonotonicTime due_time_ = kDistantPast;  // Of its last frame. kDistantPast if there is no slack.
  double load_ = 0;                        // Encoder time per media time.
};

}  // namespace vmesh::log
