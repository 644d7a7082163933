#pragma once

#include <algorithm>

#include "history.h"

namespace vmesh::bench {

// The play buffer of one viewer session. Playback starts with the first segment, runs in real
// time while the buffer holds media, and stalls otherwise.
class Playback {
 public:
  // The time from the first segment until `earliest_play_time` only fills the buffer, and is not
  // counted.
  explicit Playback(Seconds start_time = 0, double preferred_bps = 0,
                    Seconds earliest_play_time = 0)
      : time_(start_time), preferred_bps_(preferred_bps), earliest_play_time_(earliest_play_time) {}

  // Adds the time since the last call to `experience`.
  void advance_to(Seconds now, Experience& experience) {
    const Seconds elapsed = std::max(0.0, now - time_);
    time_ += elapsed;
    experience.requested_s += elapsed;
    if (!has_started_) return;
    const Seconds played = std::min(elapsed, buffered_);
    const double played_bits = played > 0 ? buffered_bits_ * played / buffered_ : 0;
    buffered_ -= played;
    buffered_bits_ -= played_bits;
    experience.played_s += played;
    experience.stalled_s += elapsed - played;
    experience.played_bits += played_bits;
    experience.preferred_bits += played * preferred_bps_;
  }

  void add_segment(Seconds duration, double bitrate_bps) {
    has_started_ = true;
    time_ = std::max(time_, earliest_play_time_);
    buffered_ += duration;
    buffered_bits_ += duration * bitrate_bps;
  }

  [[nodiscard]] bool has_started() const { return has_started_; }
  [[nodiscard]] Seconds get_buffered() const { return buffered_; }

 private:
  Seconds time_;
  double preferred_bps_;
  Seconds earliest_play_time_;
  Seconds buffered_ = 0;
  double buffered_bits_ = 0;
  bool has_started_ = false;
};

}  // namespace vmesh::bench
