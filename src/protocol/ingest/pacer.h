#pragma once

#include <cstdint>

#include "proto/log.pb.h"
#include "runtime/context.h"

namespace vmesh::ingest {

// Returns how far the frame that turns `previous` into `state` advances the channel's dates, with
// the gap before it.
[[nodiscard]] Duration get_frame_duration(const pb::FrameState& previous,
                                          const pb::FrameState& state);

// Limits one publisher to real time and to kMaxBytesPerSecond. A publisher that has fallen behind
// is limited only in bytes until it has caught up. The frame log carries the pacer's state, so a
// new connection or session grants no new burst. A wrong wall clock only changes the burst.
class Pacer {
 public:
  static constexpr Duration kMaxLead = 10s;      // Of media time over real time.
  static constexpr Duration kMaxBacklog = 120s;  // The delay that a publisher can make up.
  static constexpr double kMaxBytesPerSecond = 100e6 / 8;
  static constexpr double kBurstBytes = 8 << 20;

  // `state` is the log's at READY. `is_retry` means that earlier connections of this publisher have
  // failed, so it may have a backlog even if its session has no frame yet.
  Pacer(Context& context, Timer& timer, const pb::FrameState& state, bool is_retry);

  // Counts the frame of `byte_count` bytes that turns `previous` into `state`, and sets
  // state.schedule_unix_time_ms, state.lead_ms and state.burst_byte_count.
  void add_frame(const pb::FrameState& previous, pb::FrameState& state, std::size_t byte_count);
  // Counts a frame that is not in the log.
  void add_input(Duration duration, std::size_t byte_count, std::size_t audio_packet_count);

  // False while the connection must not be read. Schedules `timer` for the end of that time.
  // `is_in_group` permits a little more lead, for the B-frames of the last picture.
  [[nodiscard]] bool accepts_frame(bool is_in_group = false);
  // The same, with a limit of kMaxLead + `extra_lead`.
  [[nodiscard]] bool accepts_lead(Duration extra_lead);
  [[nodiscard]] bool exceeds_lead(Duration extra_lead) const {
    return lead_ > kMaxLead + extra_lead;
  }

 private:
  void apply_elapsed_time();

  Context& context_;
  Timer& timer_;
  std::int64_t unix_time_ms_;  // At which the two values below hold.
  Duration lead_;              // Negative for a backlog.
  double byte_count_;          // Received ahead of kMaxBytesPerSecond.
};

}  // namespace vmesh::ingest
