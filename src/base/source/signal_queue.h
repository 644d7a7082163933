#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "proto/media.pb.h"
#include "source/timeline.h"

namespace vmesh::source {

// Returns `timestamp` minus `reference`, within half a period of the 33-bit clock.
[[nodiscard]] Ticks subtract_timestamps(std::uint64_t timestamp, std::uint64_t reference);

// Times the SCTE-35 sections and ID3 tags of an input by the next picture, so that they follow its
// wraps and jumps. Audio serves only without pictures, since its times drift from its timestamps.
class SignalQueue {
 public:
  // The packets' timestamps are `clock_offset` after the times in `section`.
  void add_section(std::string section, Ticks clock_offset);
  // `timestamp` is on the packets' clock.
  void add_tag(std::string tag, std::optional<Ticks> timestamp);

  // Call both for each packet, as it enters and as it leaves the Timeline.
  void observe_packet(const Timeline::Packet& packet);
  void observe_timing(const Timeline::Timing& timing);
  // Moves the timed signals to `frame`, whose times are `origin` before the Timeline's.
  void fill_frame(pb::MediaFrame& frame, Ticks origin);

 private:
  struct Entry {
    pb::InputSignal signal;
    Ticks clock_offset = 0;
    std::optional<Ticks> timestamp;
    std::optional<std::uint64_t> packet_index;  // Of the packet that times it.
    std::optional<Ticks> packet_time;
  };

  void add_entry(Entry entry);

  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
  std::uint64_t dropped_count_ = 0;  // Not yet reported in a frame.
  std::uint64_t entered_count_ = 0;  // Of packets.
  std::uint64_t timed_count_ = 0;
  std::uint64_t audio_run_count_ = 0;  // Since the last picture.
  Ticks last_time_ = 0;
};

}  // namespace vmesh::source
