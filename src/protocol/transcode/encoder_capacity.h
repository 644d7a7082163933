#pragma once

#include <deque>
#include <map>
#include <utility>

#include "transcode/transcoder.h"

namespace vmesh::transcode {

// The cores that a node's encoders have: the configured count, or what they achieved while one of
// them lagged with frames waiting.
class EncoderCapacity {
 public:
  explicit EncoderCapacity(const Context& context) : context_(context) {}

  // `load` is what the running encoders need. Returns true if they have just fallen short of it.
  bool add_sample(const Transcoders& transcoders, double load);
  // The last shortfall was due to another thread of the node, and so says little about later ones.
  void discount_starvation();

  [[nodiscard]] double get_cores() const;
  // The load up to which the node takes on or resumes renditions.
  [[nodiscard]] double get_admission_limit() const;
  [[nodiscard]] bool is_starved() const { return context_.get_time() < starvation_end_time_; }
  // True if the encoders idled in spite of their backlog, and so waited for the log core.
  [[nodiscard]] bool were_encoders_idle() const { return is_starved() && were_encoders_idle_; }
  // Of the lagging encoders, at the last sample.
  [[nodiscard]] Duration get_max_backlog() const { return max_backlog_; }

  // Of a measured capacity. It leaves time to work off a backlog.
  static constexpr double kMeasuredUtilization = 0.8;

 private:
  struct Work {
    Duration cost{};  // As configured.
    Duration run_time{};
  };

  struct Sample {
    Epoch epoch = 0;
    Work work;
  };

  // Returns the cores' worth of `field` in at least the last `duration`, or in all the history.
  [[nodiscard]] double get_rate(Duration Work::*field, Duration duration) const;

  const Context& context_;
  std::map<LogId, Sample> samples_;
  Work total_work_;  // Of all primaries so far.
  std::deque<std::pair<MonotonicTime, Work>> work_history_;
  Duration max_backlog_{};
  double measured_cores_ = 0;
  bool were_encoders_idle_ = false;  // At starvation_time_.
  MonotonicTime starvation_time_ = kDistantPast;
  MonotonicTime starvation_end_time_ = kDistantPast;
};

}  // namespace vmesh::transcode
