#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "codec/media_config.h"

namespace vmesh::source {

using Ticks = std::int64_t;  // At 90 kHz.

using codec::kTicksPerMillisecond;
using codec::kTicksPerSecond;
inline constexpr Ticks kRtmpWrapPeriod = (Ticks{1} << 32) * kTicksPerMillisecond;
inline constexpr Ticks kMpegTsWrapPeriod = Ticks{1} << 33;

// A track this far behind the other has paused.
inline constexpr Ticks kMaxSkew = 2 * kTicksPerSecond;

// Maps a sender's timestamps to times that rise without jumps, and keeps pauses. After a jump, a
// track continues at its expected time, and the other track adopts the same offset when it jumps
// too, so the two stay synchronized. A missing timestamp means the expected time.
class Timeline {
 public:
  // Timestamps are modulo `wrap_period`.
  explicit Timeline(Ticks wrap_period) : wrap_period_(wrap_period) {}

  // The result exceeds the previous one.
  [[nodiscard]] Ticks map_video(std::optional<Ticks> dts);

  // Counts samples while that agrees with `pts` within 60 ms. Returns nothing for a packet that
  // must be dropped, because the samples run ahead of the timestamps.
  [[nodiscard]] std::optional<Ticks> map_audio(std::optional<Ticks> pts, std::uint32_t sample_count,
                                               std::uint32_t sample_rate);

  // The expected distance between video frames, at most kMaxFrameDuration.
  [[nodiscard]] Ticks get_frame_duration() const { return frame_duration_; }

 private:
  struct Track {
    std::optional<Ticks> next_time;  // Empty before the first packet.
    Ticks last_time = 0;
    Ticks offset = 0;  // Time minus timestamp, modulo wrap_period_.
  };

  [[nodiscard]] Ticks get_deviation(Ticks timestamp, Ticks offset, Ticks expected_time) const;
  [[nodiscard]] Ticks find_nearest_time(const Track& track, const Track& other, Ticks timestamp,
                                        Ticks expected_time) const;
  [[nodiscard]] Ticks map_timestamp(Track& track, const Track& other,
                                    std::optional<Ticks> timestamp) const;
  void add_frame_interval(Ticks interval);

  Ticks wrap_period_;
  Track video_;
  Track audio_;
  std::deque<Ticks> frame_intervals_;
  Ticks frame_duration_ = kTicksPerSecond / 30;
  Ticks audio_start_time_ = 0;  // Of the current run of contiguous samples.
  std::int64_t audio_sample_count_ = 0;
  std::uint32_t audio_sample_rate_ = 0;
};

}  // namespace vmesh::source
