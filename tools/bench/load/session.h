#pragma once

#include <map>
#include <string>

#include "plan.h"

namespace vmesh::bench {

// What a broadcaster published in one session: enough to regenerate every payload.
struct Session {
  const ChannelPlan* channel = nullptr;
  BroadcastPlan schedule;
  // Frames from each key on were last sent with that content version.
  std::map<std::uint64_t, std::uint64_t> versions{{0, 0}};
  std::uint64_t sent_count = 0;          // One more than the highest frame index ever sent.
  std::uint64_t acknowledged_count = 0;  // Set once the session is over.
  bool is_over = false;

  [[nodiscard]] std::uint64_t get_gop_frames() const { return 2 * channel->fps; }
  [[nodiscard]] Seconds get_send_time(std::uint64_t frame_index) const {
    return schedule.start_s + static_cast<double>(frame_index) / static_cast<double>(channel->fps);
  }
  // Returns incompressible bytes that depend on the session, the index and its content version.
  [[nodiscard]] std::string generate_payload(std::uint64_t frame_index) const;
};

}  // namespace vmesh::bench
