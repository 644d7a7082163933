#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "transcode/transcoder.h"

namespace vmesh::transcode {

using Transcoders = std::map<LogId, Transcoder>;

// Keeps a node's primaries within its CPU. The capacity is the configured core count, or what the
// encoders were seen to achieve while MovePolicy found them lagging. Under overload a rendition
// moves to a standby that has spare cores or much less watched renditions, or else pauses, from the
// top of the ladder. The source and the lowest rendition never pause.
class CpuGovernor {
 public:
  CpuGovernor(Context& context, Transcoders& transcoders);

  // The node has become a primary.
  void handle_takeover();

  [[nodiscard]] double get_spare_cores() const { return get_capacity() - get_load(); }
  // Offers no cores while messages wait for this node's protocol thread.
  [[nodiscard]] pb::CoreOffer create_offer() const;
  [[nodiscard]] bool is_starved() const;

 private:
  struct Work {
    Duration cost{};  // As configured.
    Duration run_time{};
  };

  struct Sample {
    Epoch epoch = 0;
    Work work;
  };

  [[nodiscard]] double get_capacity() const;
  // The load up to which the node takes on or resumes renditions.
  [[nodiscard]] double get_admission_limit() const;
  [[nodiscard]] double get_load() const;
  // Returns the cores' worth of `field` in at least the last `duration`, or in all the history.
  [[nodiscard]] double get_rate(Duration Work::*field, Duration duration) const;
  [[nodiscard]] bool is_pausable(LogId log_id) const;
  // False until a new primary has had time to learn its backlog, frame rate and audience.
  [[nodiscard]] bool is_settled(const Transcoder& transcoder) const;
  // Returns the settled primaries in the order in which they are shed: from the top of the ladder,
  // and within a level the least watched first.
  [[nodiscard]] std::vector<LogId> rank_primaries() const;
  void take_sample();
  void assign_decoder_costs();
  void measure_capacity();
  void pause_rendition(LogId log_id, std::string cause);
  void pause_top_rendition();
  void shed_load();
  void restore_load();
  void update_shedding();
  // Returns true if a standby has been asked to take over.
  bool request_handover(Transcoder& transcoder);

  Context& context_;
  Transcoders& transcoders_;
  std::map<LogId, Sample> samples_;
  Timer sample_timer_{context_.get_timers(), [this] { take_sample(); }};
  Work total_work_;  // Of all primaries so far.
  std::deque<std::pair<MonotonicTime, Work>> work_history_;
  Duration max_backlog_{};  // Of the starved encoders.
  double measured_cores_ = 0;
  bool were_encoders_idle_ = false;  // At starvation_time_.
  MonotonicTime starvation_time_ = kDistantPast;
  // When the protocol thread was last saturated, or late during a starvation or the pause after it.
  MonotonicTime saturation_time_ = kDistantPast;
  MonotonicTime shedding_time_ = kDistantPast;  // When a rendition was last paused for that.
};

}  // namespace vmesh::transcode
