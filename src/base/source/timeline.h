#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "codec/media_config.h"
#include "source/picture_retimer.h"

namespace vmesh::source {

using codec::kTicksPerMillisecond;
using codec::kTicksPerSecond;
inline constexpr Ticks kRtmpWrapPeriod = (Ticks{1} << 32) * kTicksPerMillisecond;
inline constexpr Ticks kMpegTsWrapPeriod = Ticks{1} << 33;

// A track this far behind the other has paused.
inline constexpr Ticks kMaxSkew = 2 * kTicksPerSecond;

// Maps a sender's timestamps to times that rise without jumps, and keeps pauses. At a step in the
// timestamps it reads up to 1.5 s ahead, to tell an outlier from a jump of one track or of both. If
// both jump, they get the same offset, and so stay synchronized.
class Timeline {
 public:
  struct Packet {
    bool is_video = false;
    std::optional<Ticks> timestamp;  // Empty means the expected time.
    Ticks composition_offset = 0;
    bool is_keyframe = false;
    std::uint32_t sample_count = 0;
    std::uint32_t sample_rate = 0;
    bool changes_format = false;  // Audio only.
    std::optional<Ticks> offset;  // Its Track::offset, if a jump of the other track has decided it.
  };

  // Timestamps are modulo `wrap_period`.
  explicit Timeline(Ticks wrap_period) : wrap_period_(wrap_period) {}

  void add_packet(const Packet& packet) { packets_.push_back(packet); }

  struct Timing {
    Ticks time = 0;  // Exceeds that of the track's previous packet.
    Ticks composition_offset = 0;
    // Audio is timed by sample count, and dropped while that is over 60 ms ahead of the timestamps.
    bool is_dropped = false;
    bool follows_jump = false;  // Video only.
  };
  // Removes the oldest packet, which must exist. With `may_wait`, returns nothing instead if its
  // time depends on later packets.
  [[nodiscard]] std::optional<Timing> pop_timing(bool may_wait);
  // True if the oldest packet must not wait for further ones.
  [[nodiscard]] bool is_lookahead_full() const;

  // The expected distance between video frames, at most kMaxFrameDuration.
  [[nodiscard]] Ticks get_frame_duration() const { return frame_duration_; }

 private:
  // Its times follow the timestamps, and so can step back.
  struct Track {
    std::optional<Ticks> next_time;  // Empty before the first packet.
    Ticks last_time = 0;
    Ticks offset = 0;        // Time minus timestamp, modulo wrap_period_.
    Ticks gap_duration = 0;  // The forward steps that no backward step has cancelled.
    std::optional<Ticks> backward_step_time;  // Of the last one that kept the offset.
  };

  // A packet whose time with its track's offset is `deviation` after `expected_time`.
  struct Step {
    std::size_t index = 0;  // In packets_.
    Ticks expected_time = 0;
    Ticks deviation = 0;
  };

  [[nodiscard]] Ticks get_duration(const Packet& packet) const;
  [[nodiscard]] Ticks get_deviation(Ticks timestamp, Ticks offset, Ticks expected_time) const;
  [[nodiscard]] Ticks find_nearest_time(const Track& track, const Track& other, Ticks timestamp,
                                        Ticks expected_time) const;
  // Returns one entry for each packet of a track that has a timestamp, except packets_.front().
  [[nodiscard]] std::vector<Step> list_steps(bool is_video) const;

  // These concern packets_.front(), whose track is `track`.
  [[nodiscard]] bool remove_jump_from_composition_offsets(bool may_wait);
  [[nodiscard]] std::optional<Ticks> map_timestamp(Track& track, const Track& other, bool may_wait);
  [[nodiscard]] std::optional<Ticks> align_jumps(const Track& other, Ticks timestamp,
                                                 const Step& jump);
  [[nodiscard]] bool precedes_audio_pause(const std::vector<Step>& steps, Ticks time,
                                          bool may_wait) const;
  [[nodiscard]] static bool restores_synchronization(const Track& track, const Track& other,
                                                     Ticks time);
  [[nodiscard]] Timing map_video(const Packet& packet, Ticks time, bool has_new_offset);
  [[nodiscard]] Timing map_audio(const Packet& packet, Ticks mapped_time);

  void add_frame_interval(Ticks interval);

  Ticks wrap_period_;
  std::deque<Packet> packets_;
  Track video_;
  Track audio_;
  PictureRetimer retimer_;
  Ticks min_composition_offset_ = 0;
  Ticks max_presentation_time_ = 0;  // Before retimer_.
  std::deque<Ticks> frame_intervals_;
  Ticks frame_duration_ = kTicksPerSecond / 30;
  Ticks audio_start_time_ = 0;  // Of the current run of contiguous samples.
  std::int64_t audio_sample_count_ = 0;
  std::uint32_t audio_sample_rate_ = 0;
};

}  // namespace vmesh::source
