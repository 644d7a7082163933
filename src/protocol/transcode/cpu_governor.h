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
// moves to a standby that has spare cores, or else pauses, from the top of the ladder. The source
// and the lowest rendition never pause.
class CpuGovernor {
 public:
  CpuGovernor(Context& context, Transcoders& transcoders)
      : context_(context), transcoders_(transcoders) {}

  void handle_tick();

  [[nodiscard]] double get_spare_cores() const { return get_capacity() - get_load(); }
  // The spare cores, or none while messages wait for this node's protocol thread.
  [[nodiscard]] double get_offered_cores() const;
  [[nodiscard]] bool is_starved() const;

 private:
  struct Sample {
    Epoch epoch = 0;
    Duration encoded_cost{};
  };

  [[nodiscard]] double get_capacity() const;
  [[nodiscard]] double get_load() const;
  [[nodiscard]] bool is_pausable(LogId log_id) const;
  [[nodiscard]] std::vector<LogId> rank_primaries() const;
  void assign_decoder_costs();
  void measure_capacity();
  void shed_load();
  void restore_load();
  // Returns true if a standby has been asked to take over.
  bool request_handover(Transcoder& transcoder);

  Context& context_;
  Transcoders& transcoders_;
  std::map<LogId, Sample> samples_;
  Throttle sample_throttle_;
  Duration encoded_cost_{};  // Of all primaries so far.
  std::deque<std::pair<MonotonicTime, Duration>> cost_history_;
  Duration max_backlog_{};  // Of the starved encoders.
  double measured_cores_ = 0;
  MonotonicTime starvation_time_ = kDistantPast;
};

}  // namespace vmesh::transcode
